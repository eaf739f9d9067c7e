package operator

import (
	"bytes"
	"errors"
	"os"
	"testing"
)

func TestCreateReplacesOnlyTheKeyOfAnInterruptedCall(t *testing.T) {
	f, addresses := &fixture{Operator: New(t.TempDir()), t: t}, Addresses{Directory: testDirectoryAddress}
	checkNoError(t, os.MkdirAll(f.GetNodeConfigFile(), 0o700))
	_, err := f.Create(addresses)
	checkError(t, err, "node.toml")
	checkNoError(t, os.Remove(f.GetNodeConfigFile()))
	_, err = f.Create(addresses)
	checkNoError(t, errors.Join(err, os.Remove(f.getPath(registryFileName))))

	key := f.readFile(operatorKeyFileName)
	_, err = f.Create(addresses)
	checkError(t, err, "may be the only key")
	if !bytes.Equal(f.readFile(operatorKeyFileName), key) {
		t.Error("the operator key was replaced")
	}
}
