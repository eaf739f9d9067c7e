package test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
	"treecast/internal/testutil/networktest"
)

type (
	// managedNetwork is a network that only the documented commands have touched.
	managedNetwork = networktest.Network
	user           = networktest.Node
)

var startManagedNetwork = networktest.StartOperator

func readKeys(user *user) config.MemberSecrets {
	secrets, err := config.ReadMemberSecrets(user.Config.KeyFile)
	checkNoError(user.Network.T, err)
	return secrets
}

func hasWarning(warnings []client.Warning, code string) bool {
	return slices.ContainsFunc(warnings, func(warning client.Warning) bool { return warning.Code == code })
}

// startLoad makes each sender submit to a channel of its own, without a pause for
// acceptance. finish waits until every stored tip is accepted, and returns them.
func startLoad(network *managedNetwork, interval time.Duration, senders ...*user) (finish func() payloadSet) {
	loadCtx, stop := context.WithCancel(network.Context())
	var workers sync.WaitGroup
	var mutex sync.Mutex
	stored := payloadSet{}
	for _, sender := range senders {
		workers.Go(func() {
			for tipIndex := 0; loadCtx.Err() == nil; time.Sleep(interval) {
				// A failed submission is repeated under its key, so none has an unknown outcome.
				text := fmt.Sprintf("tip %d of %s", tipIndex, sender.Name)
				submission := client.Submission{Payload: []byte(text), Channel: "load", IsUnlimited: true, IdempotencyKey: text}
				receipt, err := sender.Client.StoreSubmission(network.Context(), submission)
				if err != nil {
					continue
				}
				tipIndex++
				mutex.Lock()
				stored[receipt.ID] = text
				mutex.Unlock()
				workers.Go(func() {
					// Only the idempotency key finds an accepted tip after a restart.
					for ; receipt.State != client.StateAccepted && network.Context().Err() == nil; time.Sleep(200 * time.Millisecond) {
						receipt, _ = sender.Client.Submit(network.Context(), submission, time.Minute)
					}
					if receipt.State != client.StateAccepted {
						network.Errorf("%s is %q; expected accepted", text, receipt.State)
					}
				})
			}
		})
	}
	network.Cleanup(workers.Wait)
	return func() payloadSet {
		stop()
		workers.Wait()
		return stored
	}
}

func listNodes(users []*user) (nodes []devnet.Node) {
	for index, user := range users {
		user.Index = index
		nodes = append(nodes, user.Node)
	}
	return nodes
}
