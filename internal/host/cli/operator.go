package cli

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"treecast/internal/admin/operator"
)

// publicationNote ends the output of a command that changes the registry.
const publicationNote = `It takes effect with the next roster; "treecast operator status" shows when.`

type operatorCommand struct {
	StateDir string `default:"${state_dir}" placeholder:"DIR" env:"TREECAST_STATE_DIR" help:"The directory with the network's state. Default: ~/.treecast-operator."`

	Init             initCommand             `cmd:"" help:"Create a network."`
	Serve            serveCommand            `cmd:"" help:"Run the directory node and the join service, publish changes, and serve metrics."`
	Invite           inviteCommand           `cmd:"" help:"Print an invitation for one desk, or for each desk in a CSV file."`
	List             listCommand             `cmd:"" help:"List the desks."`
	Revoke           revokeCommand           `cmd:"" help:"Shut desks out, and cancel their invitations."`
	Rotate           rotateCommand           `cmd:"" help:"Print an invitation with which a desk replaces its key, port or role, or returns after a revocation."`
	Move             moveCommand             `cmd:"" help:"Give this host a new IP address."`
	RotateSigningKey rotateSigningKeyCommand `cmd:"" help:"Replace the key that signs rosters. It needs the operator key."`
	Directories      directoriesCommand      `cmd:"" help:"Show or change the relays that sign checkpoints."`
	Parameters       parametersCommand       `cmd:"" help:"List the network's parameters."`
	Set              setCommand              `cmd:"" help:"Change parameters, unless that would break the anonymity promise."`
	TreeRate         treeRateCommand         `cmd:"" help:"Let a busy desk send more tips per second. All members see its rate."`
	Notice           operatorNoticeCommand   `cmd:"" help:"List, post or withdraw the signed notices that every desk shows."`
	Status           operatorStatusCommand   `cmd:"" help:"Print the network's health."`
	Backup           backupCommand           `cmd:"" help:"Copy the state, without the operator key, to a new directory."`
	Recover          recoverCommand          `cmd:"" help:"Continue after restoring a backup, or after the network got a roster that this state did not sign. It adopts that roster's members. After a theft, run rotate-signing-key first: it then undoes that roster."`
	Readmit          readmitCommand          `cmd:"" help:"Let desks that recover has left unconfirmed return with the keys that they had before, or confirm invitations after a snapshot or a crash of the host."`
	Identify         identifyCommand         `cmd:"" help:"Name a member that recover has added."`
}

// ProvideOperator gives kong the argument of each subcommand's Run.
func (command *operatorCommand) ProvideOperator() (*operator.Operator, error) {
	return operator.New(command.StateDir), nil
}

type initCommand struct {
	Address     string `required:"" placeholder:"IP[:PORT]" help:"The IP address at which desks reach this host. PORT, by default 7410, and the next three ports must be free."`
	JoinAddress string `placeholder:"HOST:PORT" help:"The join service's address in invitations. Default: IP and PORT+1."`
}

func (command *initCommand) Run(state *operator.Operator) error {
	address, err := netip.ParseAddrPort(command.Address)
	if ip, ipErr := netip.ParseAddr(command.Address); ipErr == nil {
		address = netip.AddrPortFrom(ip, operator.DefaultPort)
	} else if err != nil {
		return fmt.Errorf("--address is %q; expected an IP address such as 203.0.113.10, with an optional port", command.Address)
	}
	network, err := state.Create(operator.Addresses{Directory: address, Join: command.JoinAddress})
	if err != nil {
		return err
	}
	fmt.Printf(`Created a network. Next:
  1. Move %s to safe storage off this host. Only rotate-signing-key and changes of the directories need it.
  2. Let desks reach %s by TCP and UDP, and %s by TCP.
  3. Start "treecast operator serve", and leave it running.
  4. Invite desks with "treecast operator invite", the ones that you trust most first. The network starts once three of them relay.
  5. Once three of the first eight have relayed for a day, they become directories beside this host. At most one of those eight may collude.
     Until then, no tip is accepted while this host is down. To choose sooner or others, run "treecast operator directories appoint".
Below 250 desks the network cannot hide a sender, so each tip needs its sender's consent. In a test network, waive that with "treecast operator set not_anonymous=1".
`, state.GetOperatorKeyFile(), network.Addresses.Directory, network.Addresses.Join)
	return nil
}

type serveCommand struct {
	ActivationDelay time.Duration  `placeholder:"DURATION" help:"Time from a roster's publication to its activation. Default: 20s below 1,000 members, and 15m from there on."`
	CanaryInterval  time.Duration  `default:"1m" help:"Time between canary broadcasts; 0 sends none."`
	SurveyInterval  time.Duration  `placeholder:"DURATION" help:"Time between the measurements of the relays. Default: 1m. All times for standbys and the first directories scale with it, so lower it only to rehearse."`
	MetricsAddress  netip.AddrPort `placeholder:"IP:PORT" help:"Serve the metrics here too, without authentication. They are always on 127.0.0.1 at PORT+2."`
}

func (command *serveCommand) Run(state *operator.Operator) error {
	ctx, stop := newSignalContext()
	defer stop()
	output := newLogQueue(os.Stderr)
	defer output.flushLines()
	return state.Serve(ctx, operator.ServeOptions{
		Logger:          slog.New(slog.NewTextHandler(output, nil)),
		ActivationDelay: command.ActivationDelay, CanaryInterval: command.CanaryInterval, MetricsAddress: command.MetricsAddress, SurveyInterval: command.SurveyInterval,
	})
}

type rotateSigningKeyCommand struct {
	OperatorKey string `placeholder:"FILE" help:"The operator key. Default: operator.key in the state directory."`
	Stolen      bool   `help:"Also replace rosters of the old key that this host has not seen. Use it if that key may be stolen, and no standby host has run."`
}

func (command *rotateSigningKeyCommand) Run(state *operator.Operator) error {
	rotate := state.RotateSigningKey
	if command.Stolen {
		rotate = state.ReplaceStolenSigningKey
	}
	if err := rotate(cmp.Or(command.OperatorKey, state.GetOperatorKeyFile())); err != nil {
		return err
	}
	fmt.Println("Replaced the signing key; make a new backup.", publicationNote)
	return nil
}

type parametersCommand struct{}

func (*parametersCommand) Run(state *operator.Operator) error {
	parameters, overrides, err := state.ListParameters()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, parameter := range parameters {
		source := "default"
		if slices.ContainsFunc(overrides, func(override operator.Override) bool { return override.Name == parameter.Name }) {
			source = "set by the operator"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", parameter.Name, parameter.Value, source)
	}
	return table.Flush()
}

type setCommand struct {
	Assignments []string `arg:"" name:"NAME=VALUE" sep:"none" help:"The changes, applied together. The value \"default\" follows the defaults again."`
}

func (command *setCommand) Run(state *operator.Operator) error {
	var changes []operator.Override
	for _, text := range command.Assignments {
		change, err := operator.ParseOverride(text)
		if err != nil {
			return err
		}
		changes = append(changes, change)
	}
	if err := state.SetParameters(changes); err != nil {
		return err
	}
	fmt.Println("Stored the change.", publicationNote)
	return nil
}
