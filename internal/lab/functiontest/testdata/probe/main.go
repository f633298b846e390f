// Probe is a module with no combine that does what each document says. It builds as a command or a reactor.
package main

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"io"
	"os"
	"strconv"
	"time"
	"unsafe"
)

var (
	runs int
	held [][]byte
)

func say(line string) { _, _ = os.Stdout.WriteString(line + "\n") }

func main() {
	if os.Args[1] == "describe" {
		say(`{"abi": 1}`)
		return
	}
	run()
}

//go:wasmexport describe
func describe() { say(`{"abi": 2}`) }

//go:wasmexport run
func run() {
	input, _ := io.ReadAll(os.Stdin)
	var docs [][]byte
	for len(input) > 0 {
		end := 4 + binary.LittleEndian.Uint32(input)
		docs, input = append(docs, input[4:end]), input[end:]
	}
	for _, doc := range docs {
		obey(doc)
	}
}

func obey(doc []byte) {
	switch command, rest, _ := bytes.Cut(doc, []byte(" ")); string(command) {
	case "panic":
		panic(string(rest))
	case "spin":
		for {
			runs++
		}
	case "count":
		for n, _ := strconv.Atoi(string(rest)); n > 0; n-- {
			runs++
		}
		say("counted")
	case "hoard":
		for {
			held = append(held, make([]byte, 1<<20))
		}
	case "flood":
		for {
			_, _ = os.Stdout.Write(make([]byte, 1<<16))
		}
	case "print":
		_, _ = os.Stdout.Write(rest)
	case "runs":
		runs++
		say(strconv.Itoa(runs))
	case "grow": // It shows where its new memory lies and what was in it, and leaves that written.
		size, _ := strconv.Atoi(string(rest))
		block := make([]byte, size)
		say(strconv.Itoa(int(uintptr(unsafe.Pointer(&block[0])))) + " " + strconv.Itoa(bytes.Count(block, []byte{0})))
		for i := range block {
			block[i] = 1
		}
		held = append(held, block)
	case "close":
		say("closing")
		_ = os.Stdout.Close()
	case "quit":
		say("quitting")
		os.Exit(0)
	case "chance":
		time.Sleep(time.Hour)
		say(rand.Text() + " " + strconv.FormatInt(time.Now().UnixNano(), 10))
	case "look":
		_, err := os.Stat(string(rest))
		say("file=" + strconv.FormatBool(err == nil) + " env=" + strconv.Itoa(len(os.Environ())))
	default:
		say(string(doc))
	}
}
