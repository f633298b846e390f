// Probe is a module with no combine that does what its first document says.
package main

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"io"
	"os"
	"strconv"
	"time"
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
	input, _ := io.ReadAll(os.Stdin)
	var docs [][]byte
	for len(input) > 0 {
		end := 4 + binary.LittleEndian.Uint32(input)
		docs, input = append(docs, input[4:end]), input[end:]
	}
	switch command, rest, _ := bytes.Cut(docs[0], []byte(" ")); string(command) {
	case "panic":
		panic(string(rest))
	case "spin":
		for {
			runs++
		}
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
	case "chance":
		time.Sleep(time.Hour)
		say(rand.Text() + " " + strconv.FormatInt(time.Now().UnixNano(), 10))
	case "look":
		_, err := os.Stat(string(rest))
		say("file=" + strconv.FormatBool(err == nil) + " env=" + strconv.Itoa(len(os.Environ())))
	default:
		for _, doc := range docs {
			say(string(doc))
		}
	}
}
