package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

func Example() {
	// An application reads genesis.json and lists the URLs of real gateways instead.
	network := ledgertest.New()
	gateway := network.StartGateway(ledgertest.Faults{})
	defer gateway.Close()

	ledger, err := client.New(network.GenesisFile, client.Config{Gateways: []string{gateway.URL}})
	if err != nil {
		log.Fatal(err)
	}
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	const account, drop = 7, 1
	key, err := ledger.DeriveDevelopmentKey(account)
	if err != nil {
		log.Fatal(err)
	}
	for _, operation := range []client.Operation{
		client.CreateDrop(drop, client.DropTerms{Supply: 1, Price: 10}), client.BuyDrop(drop, 10), client.BuyDrop(drop, 10),
	} {
		transaction, err := ledger.Sign(account, key, operation)
		if err != nil {
			log.Fatal(err)
		}
		receipt, err := ledger.Submit(ctx, transaction)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s: %s %q\n", operation.Kind, receipt.Status, receipt.Code)
	}

	answer, err := ledger.Read(ctx, client.QueryItem(drop, 0))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("owner:", answer.Item.Owner)
	// Output:
	// create_drop: ok ""
	// buy_drop: ok ""
	// buy_drop: failed "sold_out"
	// owner: 7
}
