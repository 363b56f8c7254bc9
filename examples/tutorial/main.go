// Command tutorial creates a drop, buys and resells an item, and follows the events. Its arguments are gateway URLs.
// docs/tutorial.md runs it.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/remint/remint/client"
)

func main() {
	genesis, err := os.ReadFile("net/genesis.json")
	exitOnError(err)
	ledger, err := client.New(genesis, client.Config{Gateways: os.Args[1:]})
	exitOnError(err)
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	submitOperation := func(account uint64, operation client.Operation) *client.Receipt {
		key, err := ledger.DeriveDevelopmentKey(account)
		exitOnError(err)
		transaction, err := ledger.Sign(account, key, operation)
		exitOnError(err)
		// After an error, submit the same transaction again. Signing again could execute it twice.
		receipt, err := ledger.Submit(ctx, transaction)
		exitOnError(err)
		if receipt.Status != client.StatusOK {
			log.Fatalf("%s %s with %s", operation.Kind, receipt.Status, receipt.Code)
		}
		return receipt
	}

	var drop, creator, seller, buyer uint64 = 9, 2, 5, 6
	submitOperation(creator, client.CreateDrop(drop, client.DropTerms{Supply: 100, Price: 10, RoyaltyBps: 500}))
	serial := submitOperation(seller, client.BuyDrop(drop, 10)).Allocated
	submitOperation(seller, client.ListItem(drop, serial, 40))

	listings, err := ledger.ListListings(ctx, drop, client.PageRequest{Limit: 10})
	exitOnError(err)
	cheapest := listings.Rows[0]
	fmt.Println("serial", cheapest.Serial, "is listed for", *cheapest.Price)
	resale := submitOperation(buyer, client.BuyItem(drop, cheapest.Serial, *cheapest.Price))

	errDone := errors.New("done")
	err = ledger.StreamEvents(ctx, "0", client.EventFilter{Drop: &drop}, func(event client.Event) error {
		fmt.Println(event.Operation.Kind, "by account", event.Account) // Store event.Cursor to resume later.
		if event.Transaction.ID() == resale.TransactionID {
			return errDone
		}
		return nil
	})
	if !errors.Is(err, errDone) {
		exitOnError(err)
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
