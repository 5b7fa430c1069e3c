package client_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/quorvet/quorvet/client"
)

func ExampleClient_Follow() {
	ca, err := os.ReadFile("fleet/ca.pem")
	if err != nil {
		log.Fatal(err)
	}
	cluster, err := client.New(client.Config{
		Addresses: []string{"a:7400", "b:7400", "c:7400"}, CA: ca, Token: os.Getenv("QUORVET_TOKEN"),
	})
	if err != nil {
		log.Fatal(err)
	}
	for window, err := range cluster.Follow(context.Background(), client.FromLatest) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(window.Number, window.Status, len(window.Alerts), "alerts,", window.BlindLines, "blind")
	}
}
