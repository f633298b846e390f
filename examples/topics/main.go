// Topics is an example Capline function. It labels each document with its topic,
// and its combine counts the documents and words under each topic.
//
//	GOOS=wasip1 GOARCH=wasm go build -o topics.wasm ./examples/topics
//
// This file is the plumbing that any function needs; classify.go is the part to
// replace. docs/functions.md describes the interface.
package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
)

func main() {
	out := bufio.NewWriter(os.Stdout)
	if err := errors.Join(serve(os.Args[1:], os.Stdin, out), out.Flush()); err != nil {
		fmt.Fprintln(os.Stderr, "topics:", err)
		os.Exit(1)
	}
}

func serve(args []string, in io.Reader, out io.Writer) error {
	if len(args) != 1 {
		return errors.New("usage: topics describe|run|combine")
	}
	totals := tally{}
	var err error
	switch args[0] {
	case "describe":
		_, err = fmt.Fprintln(out, `{"abi": 1, "combine": true}`)
		return err
	case "run":
		err = eachItem(in, func(document []byte) error {
			topic, words := classify(document)
			totals.add(topic, 1, words)
			_, err := fmt.Fprintln(out, topic)
			return err
		})
	case "combine":
		err = eachItem(in, totals.merge)
	default:
		err = fmt.Errorf("unknown operation %q", args[0])
	}
	if err != nil {
		return err
	}
	return totals.print(out)
}

// eachItem reads items, each after its four-byte length, until the input ends.
func eachItem(in io.Reader, visit func([]byte) error) error {
	for {
		var size uint32
		if err := binary.Read(in, binary.LittleEndian, &size); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		item := make([]byte, size)
		if _, err := io.ReadFull(in, item); err != nil {
			return err
		}
		if err := visit(item); err != nil {
			return err
		}
	}
}
