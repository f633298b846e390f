// Topics is an example Capline function. Its record of a document is a topic, a score, the number of words and
// the subject, and its summary counts the documents and words under each topic.
//
//	GOOS=wasip1 GOARCH=wasm go build -buildmode=c-shared -o topics.wasm ./examples/topics
//
// This file and exports.go are the plumbing that any function needs; classify.go is the part to
// replace. docs/functions.md describes the interface.
package main

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

// main runs if the module is built without -buildmode, which makes one that starts afresh for every call.
func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: topics describe|run|summarize|combine")
		os.Exit(2)
	}
	call(1, os.Args[1])
}

func call(abi int, operation string) {
	out := bufio.NewWriter(os.Stdout)
	if err := errors.Join(serve(abi, operation, os.Stdin, out), out.Flush()); err != nil {
		fmt.Fprintln(os.Stderr, "topics:", err)
		os.Exit(1)
	}
}

func serve(abi int, operation string, in io.Reader, out io.Writer) error {
	totals := tally{}
	var err error
	switch operation {
	case "describe":
		_, err = fmt.Fprintf(out, `{"abi": %d, %s}`, abi, description)
		return err
	case "run":
		records := json.NewEncoder(out)
		records.SetEscapeHTML(false)
		err = eachItem(in, func(document []byte) error { return records.Encode(review(document, totals)) })
	case "summarize":
		err = eachItem(in, totals.addRecord)
	case "combine":
		err = eachItem(in, totals.merge)
	default:
		err = fmt.Errorf("unknown operation %q", operation)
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
