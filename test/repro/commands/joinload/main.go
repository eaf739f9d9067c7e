// Command joinload plays many desks at a join service. It reads invitations from standard input, redeems each,
// and repeats every desk's check-in. It prints its counts as JSON every second.
package main

import (
	"bufio"
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
)

type load struct {
	mutex                               sync.Mutex
	clients                             []*enrollment.Client
	joinCount, checkInCount, errorCount atomic.Int64
}

func (load *load) countResult(successCount *atomic.Int64, err error) {
	if err == nil {
		successCount.Add(1)
	} else if load.errorCount.Add(1) == 1 {
		log.Print(err)
	}
}

func (load *load) joinDesk(text string) error {
	invitation, err := enrollment.ParseInvitation(text)
	if err != nil {
		return err
	}
	member := keys.NewMemberPrivate(sha256.Sum256([]byte(text)))
	client, err := enrollment.NewClient(invitation.Service, member)
	if err != nil {
		return err
	}
	request := enrollment.JoinRequest{Secret: invitation.Secret, Keys: enrollment.MemberKeys(member.Public())}
	if _, err := client.Join(context.Background(), request); err != nil {
		return err
	}
	_, err = client.CheckIn(context.Background())
	load.mutex.Lock()
	defer load.mutex.Unlock()
	load.clients = append(load.clients, client)
	return err
}

func (load *load) repeatCheckIn() {
	load.mutex.Lock()
	clients := load.clients
	load.mutex.Unlock()
	if len(clients) > 0 {
		_, err := clients[rand.N(len(clients))].CheckIn(context.Background())
		load.countResult(&load.checkInCount, err)
	}
}

func main() {
	joinerCount := flag.Int("joiners", 1, "the number of concurrent joins")
	checkInRate := flag.Int("check-ins", 1, "repeated check-ins per second")
	flag.Parse()
	var load load
	invitations := make(chan string)
	go func() {
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			invitations <- lines.Text()
		}
	}()
	for range *joinerCount {
		go func() {
			for text := range invitations {
				load.countResult(&load.joinCount, load.joinDesk(text))
			}
		}()
	}
	go func() {
		for next := time.Now(); ; next = next.Add(time.Second / time.Duration(*checkInRate)) {
			time.Sleep(time.Until(next))
			go load.repeatCheckIn()
		}
	}()
	for range time.Tick(time.Second) {
		fmt.Printf(`{"joins": %d, "check_ins": %d, "errors": %d}`+"\n", load.joinCount.Load(), load.checkInCount.Load(), load.errorCount.Load())
	}
}
