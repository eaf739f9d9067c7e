package operator

import (
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/rosterfile"
)

func TestNameIsCertifiedForTheRosterInForce(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"signing key": func(f *fixture) { checkNoError(f.t, f.RotateSigningKey(f.GetOperatorKeyFile())) },
		"two signing keys": func(f *fixture) {
			checkNoError(f.t, f.RotateSigningKey(f.GetOperatorKeyFile()))
			f.publishRoster()
			checkNoError(f.t, f.RotateSigningKey(f.GetOperatorKeyFile()))
		},
		"desk key": func(f *fixture) { f.joinAndCheckIn(f.rotate("0")) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T, f *fixture) {
				settings, err := config.Load(f.GetNodeConfigFile())
				checkNoError(t, err)
				first, err := f.findNewestRoster()
				checkNoError(t, err)
				checkNoError(t, rosterfile.NewDirectory(settings.DataDir, settings.OperatorKey).WriteRoster(first))
				change(f)
				next, service := f.publishRoster(), f.createServer()
				for _, inForce := range []*roster.Roster{first, next} {
					encoded, err := service.serveName(nil, inForce.Member(1).Keys.Identity)
					checkNoError(t, err)
					certificate, err := roster.ParseNameCertificate(encoded)
					if name, _, isValid := certificate.Verify(inForce); err != nil || !isValid || name != "0" {
						t.Errorf("under roster %d, the name is %q, isValid is %t and the error is %v", inForce.Serial, name, isValid, err)
					}
					time.Sleep(2 * smallNetworkActivationDelay)
				}
				if _, err := service.serveName(nil, first.Member(1).Keys.Identity); (err != nil) != (name == "desk key") {
					t.Errorf("after the activation, the first key gets the error %v", err)
				}
			})
		})
	}
}
