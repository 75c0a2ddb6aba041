// Command submit runs a command as a job of one accelerator, and waits for it to end.
// It uses the default client.yaml, or that of a running "splay up".
//
//	go run ./examples/submit python train.py
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"splay/api/splayv1"
	"splay/client"
)

func main() {
	if err := run(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, command []string) error {
	profile, err := client.ReadProfile(client.DefaultProfile())
	if err != nil {
		return err
	}
	config, err := profile.Config()
	if err != nil {
		return err
	}
	cluster, err := client.New(config)
	if err != nil {
		return err
	}
	defer cluster.Close()

	submitted, err := cluster.Submit(ctx, &splayv1.SubmitRequest{Spec: &splayv1.JobSpec{Gpus: 1, Command: command, Dir: "."}})
	if err != nil {
		return err
	}
	job, err := cluster.Wait(ctx, submitted.GetId())
	if err != nil {
		return err
	}
	fmt.Println(job.GetId(), job.GetState())
	return nil
}
