package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"treecast/client"
	"treecast/internal/host/apitls"
)

type tokenCommand struct {
	Create        tokenCreateCommand        `cmd:"" help:"Print a new API token. The commands use it if it is in the variable TREECAST_TOKEN."`
	List          tokenListCommand          `cmd:"" help:"List the tokens' names and scopes."`
	Revoke        tokenRevokeCommand        `cmd:"" help:"End a token, with its open streams and web sessions."`
	CloseChannels tokenCloseChannelsCommand `cmd:"" help:"Close the channels of all named tokens, revoked or not, and erase their keys."`
	TLSPin        tokenTLSPinCommand        `cmd:"" name:"tls-pin" help:"Print the digest of the node's TLS key, with which curl and other HTTP clients can refuse any other listener."`
}

type tokenCreateCommand struct {
	ConfigFlag
	Name   string         `arg:"" help:"The token's name."`
	Scope  []client.Scope `required:"" placeholder:"SCOPE" help:"One or more of read, send, curate (change pins and watches) and metrics."`
	Person string         `placeholder:"NAME" help:"Share the counts of new matches with this person's other tokens and devices. Default: the token's name."`
}

func (command *tokenCreateCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		created, err := nodeClient.CreatePersonalToken(ctx, client.NamedToken{Name: command.Name, Person: command.Person, Scopes: command.Scope})
		if err == nil {
			_, err = fmt.Println(created.Token)
		}
		return err
	})
}

type tokenListCommand struct {
	ConfigFlag
	JSON bool `help:"Print the list as JSON."`
}

func (command *tokenListCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		tokens, err := nodeClient.ListTokens(ctx)
		if err != nil {
			return err
		}
		if command.JSON {
			return json.NewEncoder(os.Stdout).Encode(client.TokenList{Tokens: tokens})
		}
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		_, _ = fmt.Fprintln(table, "NAME\tSCOPES\tCREATED") // Flush reports the error.
		for _, token := range tokens {
			_, _ = fmt.Fprintf(table, "%s\t%s\t%s\n", escapePayload([]byte(token.Name)), client.JoinScopes(token.Scopes), token.CreatedAt.Format(time.RFC3339))
		}
		return table.Flush()
	})
}

type tokenRevokeCommand struct {
	ConfigFlag
	Name string `arg:"" help:"The token's name."`
}

func (command *tokenRevokeCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		return printOnSuccess(nodeClient.RevokeToken(ctx, command.Name), "revoked")
	})
}

type tokenCloseChannelsCommand struct{ ConfigFlag }

func (command *tokenCloseChannelsCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		return printOnSuccess(nodeClient.CloseTokenChannels(ctx), "closed")
	})
}

type tokenTLSPinCommand struct{ ConfigFlag }

func (command *tokenTLSPinCommand) Run() error {
	settings, err := command.loadClientSettings()
	if err == nil {
		_, err = fmt.Println(apitls.FormatPin(settings.APIToken))
	}
	return err
}
