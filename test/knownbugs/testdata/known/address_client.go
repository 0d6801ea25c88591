//go:build ignore

// Command address_client uses the Go client with Config.Addresses. Arguments: MODE NETWORK_ID ADDRESS...
//
// Mode "statement" prints the amounts of chain 2's statement, once for each of 24 new clients.
// Mode "relay" pays chain 2 via chain 9 and prints the seconds that the next read of chain 9 takes, 3 times.
// It reads the seed of chain 1's key, in hexadecimal, from OWNER_SEED.
package main

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/corvane-pay/cairn/client"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Second)
	defer cancel()
	config := client.Config{Addresses: os.Args[3:], DisableDiscovery: os.Args[1] == "relay"}
	requireValue(0, config.NetworkID.UnmarshalText([]byte(os.Args[2])))
	if os.Args[1] == "statement" {
		for range 24 {
			connection := requireValue(client.New(ctx, config))
			_, err := connection.StreamStatement(ctx, 2, time.Time{}, time.Now().Add(-2*time.Second), func(rows []*cairnv1.StatementRow) error {
				for _, row := range rows {
					fmt.Println(row.Amount)
				}
				return nil
			})
			if err != nil {
				log.Print(err)
			}
			connection.Close()
		}
		return
	}
	connection := requireValue(client.New(ctx, config))
	signer := client.NewSigner(ed25519.NewKeyFromSeed(requireValue(hex.DecodeString(os.Getenv("OWNER_SEED")))))
	for range 3 {
		payment := client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 1, Via: 9, HasVia: true})
		connection.SignOperation(payment, signer)
		requireValue(connection.Submit(ctx, payment, client.SubmitOptions{Wait: client.WaitCredited}))
		start := time.Now()
		requireValue(connection.GetChain(ctx, 9, client.ReadOptions{}))
		fmt.Printf("%.2f\n", time.Since(start).Seconds())
	}
}
