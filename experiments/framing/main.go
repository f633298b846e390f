// Framing compares gRPC streams with Capline's own frames, as the connection between a machine and its placer.
//
// It starts a server in a process of its own for each framing in turn, drives it with a fleet of uneven machines,
// and prints the server's processor time per cycle and memory per connection. Both servers use the product's TLS
// settings and answer in batches, as a placer does. Neither does any other work.
//
//	go run . -machines 10000 -think 1s
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"time"

	"capline/internal/proto/pki"
)

// A framing is one way to carry requests and replies.
type framing struct {
	name  string
	serve serveFunc
	dial  dialFunc
}

var framings = []framing{
	{"frames", serveFrames, dialFrames},
	{"grpc", serveGRPC(false), dialGRPC},
	{"grpc-tuned", serveGRPC(true), dialGRPC},
}

var authority = pki.NewAuthority([32]byte{})

func main() {
	server := flag.Int("server", -1, "run the server of this framing (used by the experiment itself)")
	machines := flag.Int("machines", 10_000, "connections")
	think := flag.Duration("think", time.Second, "median time between a machine's requests")
	window := flag.Duration("for", 8*time.Second, "length of each measurement")
	rounds := flag.Int("rounds", 3, "measurements of each framing, taken in rotation")
	flag.Parse()
	if *server >= 0 {
		runServer(framings[*server])
		return
	}
	fmt.Println("framing      cycles/s  CPU µs/cycle  live KiB/conn  resident KiB/conn")
	for i := range *rounds * len(framings) {
		if err := measure(i%len(framings), *machines, *think, *window); err != nil {
			log.Fatal(err)
		}
	}
}

func measure(which, machines int, think, window time.Duration) error {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	server := exec.CommandContext(ctx, os.Args[0], fmt.Sprint("-server=", which))
	server.Stderr = os.Stderr
	questions, answers := must(server.StdinPipe()), bufio.NewReader(must(server.StdoutPipe()))
	if err := server.Start(); err != nil {
		return err
	}
	ask := func(question string) (r reading) {
		must(fmt.Fprintln(questions, question))
		check(json.Unmarshal(must(answers.ReadBytes('\n')), &r))
		return r
	}
	empty := ask("collect")
	wait, err := startFleet(ctx, framings[which].dial, empty.Address, machines, think)
	if err != nil {
		return err
	}
	time.Sleep(2 * time.Second)
	before := ask("read")
	time.Sleep(window)
	after, settled := ask("read"), ask("collect")
	stop()
	wait()
	_ = server.Wait() // it was killed

	cycles, perConnection := float64(after.Cycles-before.Cycles), float64(machines)*1024
	fmt.Printf("%-11s %9.0f %13.1f %14.1f %18.1f\n", framings[which].name, cycles/window.Seconds(),
		float64((after.CPU-before.CPU).Microseconds())/cycles,
		float64(settled.Live-empty.Live)/perConnection, float64(after.Resident-empty.Resident)/perConnection)
	return nil
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
