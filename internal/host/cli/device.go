package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	qr "github.com/piglig/go-qr"

	"treecast/client"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
)

type deviceCommand struct {
	Pair       devicePairCommand       `cmd:"" help:"Show a QR code and a link with which one device can pair within 5 minutes."`
	List       deviceListCommand       `cmd:"" help:"List the paired devices."`
	Revoke     tokenRevokeCommand      `cmd:"" help:"End a device's token with its open streams, or its unused link."`
	Connect    deviceConnectCommand    `cmd:"" help:"Pair this computer's commands with another desk, which then sees all that they send and read."`
	Disconnect deviceDisconnectCommand `cmd:"" help:"Revoke this computer's pairing, and remove its configuration file."`
}

type devicePairCommand struct {
	ConfigFlag
	Name   string         `arg:"" help:"The device's name."`
	Person string         `placeholder:"NAME" help:"Share the counts of new matches with this person's other devices and tokens. Default: the device's name."`
	Scope  []client.Scope `placeholder:"SCOPE" help:"What the device may do apart from reading: send, curate (change pins and watches) or both."`
	JSON   bool           `help:"Print only the link, its expiry and the certificate's fingerprints, as JSON."`
}

func (command *devicePairCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		pairing, err := nodeClient.CreatePairing(ctx, client.NamedToken{Name: command.Name, Person: command.Person, Scopes: append([]client.Scope{client.ScopeRead}, command.Scope...)})
		if err != nil {
			return err
		}
		if command.JSON {
			return json.NewEncoder(os.Stdout).Encode(pairing)
		}
		code, err := qr.EncodeText(pairing.Link, qr.Low)
		if err != nil {
			return err
		}
		fmt.Fprint(os.Stderr, renderQRCode(code))
		if digests := pairing.Certificate; digests.Server != "" {
			origin, _, _ := strings.Cut(pairing.Link, client.PairingFragment)
			fmt.Fprintf(os.Stderr, "This desk has its own certificate. Before you pair a browser, compare the SHA-256 fingerprint behind its warning with\n  %s\n"+
				"or install %s/authority.crt, which a phone needs for notifications. Its fingerprint must be\n  %s\n", digests.Server, origin, digests.Authority)
		}
		fmt.Fprintf(os.Stderr, "Scan the code, open the link, or pass it to \"treecast device connect\". It works once, until %s.\n", pairing.ExpiresAt.Local().Format(time.TimeOnly))
		_, err = fmt.Println(pairing.Link)
		return err
	})
}

// renderQRCode draws two rows of modules per line, black on white whatever the terminal's colors.
func renderQRCode(code *qr.QrCode) string {
	const quietZoneSize = 4
	glyphByModules := map[[2]bool]string{{false, false}: " ", {true, false}: "▀", {false, true}: "▄", {true, true}: "█"}
	var text strings.Builder
	for y := -quietZoneSize; y < code.Size()+quietZoneSize; y += 2 {
		text.WriteString("\x1b[30;107m")
		for x := -quietZoneSize; x < code.Size()+quietZoneSize; x++ {
			text.WriteString(glyphByModules[[2]bool{code.Module(x, y), code.Module(x, y+1)}])
		}
		text.WriteString("\x1b[0m\n")
	}
	return text.String()
}

type deviceListCommand tokenListCommand

func (command *deviceListCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		tokens, err := nodeClient.ListTokens(ctx)
		if err != nil {
			return err
		}
		devices := slices.DeleteFunc(tokens, func(token client.NamedToken) bool { return !token.IsDevice })
		if command.JSON {
			return json.NewEncoder(os.Stdout).Encode(client.TokenList{Tokens: devices})
		}
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		_, _ = fmt.Fprintln(table, "NAME\tPERSON\tSCOPES\tPAIRED") // Flush reports the error.
		for _, device := range devices {
			_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", escapePayload([]byte(device.Name)), escapePayload([]byte(cmp.Or(device.Person, device.Name))),
				client.JoinScopes(device.Scopes), device.CreatedAt.Format(time.RFC3339))
		}
		return table.Flush()
	})
}

type deviceConnectCommand struct {
	ConfigFlag
	Link string `arg:"" help:"The link that \"treecast device pair\" has printed at the desk."`
}

func (command *deviceConnectCommand) Run() error {
	if _, err := os.Lstat(command.Config); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s exists; name a new file with --config, and give the other commands the same flag", command.Config))
	}
	if err := diskio.CreateDirectory(filepath.Dir(command.Config)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	deskURL, device, err := client.PairDevice(ctx, command.Link)
	if err == nil {
		err = diskio.WriteFileAtomically(command.Config, config.Remote{DeskURL: deskURL, Token: device.Token}.Format(), config.SecretFileMode)
	}
	return printOnSuccess(err, fmt.Sprintf("paired with the scopes %s; the desk sees all that this computer sends and reads", escapePayload([]byte(client.JoinScopes(device.Scopes)))))
}

type deviceDisconnectCommand struct{ ConfigFlag }

func (command *deviceDisconnectCommand) Run() error {
	remote, err := config.LoadRemote(command.Config)
	if err != nil {
		return fmt.Errorf(`%s is not a file that "treecast device connect" has written: %w`, command.Config, err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	result := "disconnected"
	if err := client.New(remote.DeskURL, remote.Token).UnpairDevice(ctx); client.GetErrorCode(err) == client.CodeUnauthorized {
		result = `removed the file, but the listener does not know this device; if "treecast device list" at the desk still has it, revoke it there`
	} else if err != nil {
		return err
	}
	return printOnSuccess(diskio.RemoveFile(command.Config), result)
}

// isRemoteFailure reports whether err is from a connection to another computer, for which starting a node here is no remedy.
func isRemoteFailure(err error) bool {
	socketErr, isSocket := errors.AsType[*net.OpError](err)
	if !isSocket {
		return false
	}
	address, isResolved := socketErr.Addr.(*net.TCPAddr)
	return !isResolved || !address.IP.IsLoopback()
}
