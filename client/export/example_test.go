package export_test

import (
	"context"
	"fmt"
	"os"

	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/client/export"
)

// Append the events that a file lacks.
func ExampleFile_Update() {
	ctx := context.Background()
	config, err := client.LoadConfig("admin.yaml")
	if err != nil {
		panic(err)
	}
	c, err := client.Dial(ctx, config)
	if err != nil {
		panic(err)
	}
	defer c.Close()
	file, err := export.Open("events.jsonl", config.Trust)
	if err != nil {
		panic(err)
	}
	defer file.Close()
	summary, err := file.Update(ctx, c)
	if err != nil {
		panic(err)
	}
	fmt.Println(summary.EventCount, "new events")
}

// Verify an export offline.
func ExampleVerify() {
	config, err := client.LoadConfig("admin.yaml")
	if err != nil {
		panic(err)
	}
	file, err := os.Open("events.jsonl")
	if err != nil {
		panic(err)
	}
	defer file.Close()
	summary, err := export.Verify(file, config.Trust)
	if err != nil {
		panic(err)
	}
	fmt.Printf("%d events up to height %d, with %d gaps\n", summary.EventCount, summary.Height, len(summary.Gaps))
}
