package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"treecast/client"
)

// The arguments of New come from api_address and api_token in the node's configuration.
func Example() {
	node := client.New("http://127.0.0.1:7401", os.Getenv("TOKEN"))
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()

	receipt, err := node.Broadcast(ctx, client.Submission{Channel: "council", Payload: []byte("The vote is on Friday.")})
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		fmt.Println("The tip may still be delivered:", err)
	case client.GetErrorCode(err) == client.CodeBusy:
		fmt.Println("Nothing was sent; try again later.")
	case err != nil:
		fmt.Println("Nothing was sent:", err)
	default:
		fmt.Println("The tip is", receipt.State)
	}
}

// A reader that stores each cursor with its results sees every message exactly once.
func ExampleClient_Follow() {
	node := client.New("http://127.0.0.1:7401", os.Getenv("TOKEN"))
	storedCursor := "" // The start of the log.
	log.Print(node.Follow(context.Background(), storedCursor, func(entry client.Entry) error {
		if entry.Gap != nil {
			fmt.Println("missing messages:", entry.Gap.Kind)
		} else {
			fmt.Printf("%q\n", entry.Payload) // %q escapes the untrusted bytes.
		}
		storedCursor = entry.Cursor
		return nil
	}))
}

func ExampleClient_Search() {
	node := client.New("http://127.0.0.1:7401", os.Getenv("TOKEN"))
	for entry, err := range node.Search(context.Background(), client.Filter{Text: "harbor inspection"}) {
		if err != nil {
			log.Print(err)
		} else if entry.Gap == nil {
			fmt.Printf("%s %q\n", entry.ReceivedAt.Format(time.DateTime), entry.Payload)
		}
	}
}

func ExampleDecodeEntry() {
	entry, err := client.DecodeEntry([]byte(`{"cursor":"AX3k","sequence":1,"payload":"YSB0aXA="}`))
	fmt.Printf("%d %q %v\n", entry.Sequence, entry.Payload, err)
	// Output: 1 "a tip" <nil>
}
