package sent

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

const (
	version = 3
	// exactVersion is the last whose fingerprints are of a text's exact bytes, and whose checksum leaves out its Entry.
	exactVersion = 2
	// profileVersion is that of the lists that earlier releases kept, which have their folder's key and not one of their own.
	profileVersion = 1
	// fingerprintBytes is the size of a fingerprint in a list.
	fingerprintBytes = 12
)

// An Entry describes what one job sent. A list is its Entry as a line of JSON, the sorted fingerprints of the documents
// that were sent, those of the documents that were kept, and a checksum of all that.
type Entry struct {
	Version   int       `json:"version"`
	Job       ident.Job `json:"job"`
	Documents int       `json:"documents"`
	// Kept counts the further documents that have rows in the job, and stayed on the customer's machine.
	Kept int `json:"kept,omitempty"`
	// Key is that of the fingerprints.
	Key api.Secret `json:"key"`
	// ByID is set for a job from before there were lists, whose documents are known only by their IDs.
	ByID bool `json:"by_id,omitempty"`
	// Set stands for all the documents that the command was given, in any order, whether or not they were sent.
	Set ident.Hash `json:"set,omitzero"`
	// Request stands for the function and the terms.
	Request ident.Hash `json:"request,omitzero"`
	// Kinship stands for the documents' families. It is zero if those are not known.
	Kinship uint64 `json:"kinship,omitempty"`
	// Encoding is the one that the input was read under, since another makes other texts of the same files.
	Encoding string `json:"encoding,omitempty"`
}

// A Fate is what a job makes of one document of its input.
type Fate uint8

// The fates.
const (
	Send Fate = iota
	Keep
	Leave
)

// A List is an Entry, and the file that has it.
type List struct {
	Entry
	path string
	// Gone tells that the cluster does not have the job.
	Gone bool
}

// IsEarlier reports whether the list is of a job that an earlier release sent, which the cluster may not have.
func (e Entry) IsEarlier() bool { return e.Version == profileVersion || e.ByID }

func damaged(path string) error {
	return api.Errorf(api.Damaged, "%s is missing or damaged, and without it nobody can tell which documents were sent: restore it from a backup", path)
}

// KnowsKept is false for a list that does not tell whether any documents were kept.
func (e Entry) KnowsKept() bool { return e.Version > exactVersion }

// line keeps a list in its version, since the cluster may have some of its parts already.
func (e Entry) line() []byte {
	e.Version = max(e.Version, exactVersion)
	line, _ := json.Marshal(e) // It holds nothing that can fail.
	return append(line, '\n')
}

// checksumAfter starts the checksum of a list that has this first line.
func (e Entry) checksumAfter(line []byte) uint32 {
	if e.Version <= exactVersion {
		return 0
	}
	return crc32.ChecksumIEEE(line)
}

func (e Entry) withChecksum(data []byte, lineBytes int) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.Update(e.checksumAfter(data[:lineBytes]), crc32.IEEETable, data[lineBytes:]))
}

// encode makes a list of some sorted fingerprints.
func (e Entry) encode(fingerprints []fingerprint, fateOf func(row uint32) Fate) []byte {
	for _, m := range fingerprints {
		switch fateOf(m.row) {
		case Send:
			e.Documents++
		case Keep:
			e.Kept++
		}
	}
	data := slices.Grow(e.line(), e.bodyBytes())
	start := len(data)
	for _, fate := range []Fate{Send, Keep} {
		for _, m := range fingerprints {
			if fateOf(m.row) == fate {
				data = m.appendTo(data)
			}
		}
	}
	return e.withChecksum(data, start)
}

func (e Entry) bodyBytes() int { return (e.Documents+e.Kept)*fingerprintBytes + crc32.Size }

func parseEntry(line []byte) (e Entry, ok bool) {
	const most = api.MaxListParts * api.ListPartBytes / fingerprintBytes
	ok = json.Unmarshal(line, &e) == nil && min(e.Documents, e.Kept) >= 0 && max(e.Documents, e.Kept) <= most
	// With no checksum over it, a name that has changed would pass for a field that was left out.
	return e, ok && (e.Version != exactVersion || bytes.Equal(line, e.line()))
}

// ReadList reads the Entry of a job's list.
func ReadList(path string, job ident.Job) (List, error) {
	l := List{Entry: Entry{Job: job}, path: path}
	err := l.read(func(entry Entry, _ uint32, _ io.Reader) error {
		l.Entry = entry
		return nil
	})
	return l, err
}

func (l List) read(use func(entry Entry, sum uint32, body io.Reader) error) error {
	file, err := os.Open(l.path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	rest := bufio.NewReader(file)
	line, err := rest.ReadSlice('\n')
	entry, ok := parseEntry(line)
	if err != nil || !ok || entry.Job != l.Job {
		return damaged(l.path)
	}
	if entry.Version < profileVersion || entry.Version > version {
		return fmt.Errorf("%s is in format version %d, and this capline reads version %d: upgrade it", l.path, entry.Version, version)
	}
	return use(entry, entry.checksumAfter(line), rest)
}

// eachChunk visits a list's fingerprints in order, some at a time, and then checks them.
func (l List) eachChunk(visit func(fate Fate, encoded []byte)) error {
	return l.read(func(_ Entry, sum uint32, body io.Reader) error {
		for fate, documents := range [...]int{Send: l.Documents, Keep: l.Kept} {
			chunk := make([]byte, min(documents, 4096)*fingerprintBytes)
			for left := documents * fingerprintBytes; left > 0; left -= len(chunk) {
				chunk = chunk[:min(left, len(chunk))]
				if _, err := io.ReadFull(body, chunk); err != nil {
					return damaged(l.path)
				}
				sum = crc32.Update(sum, crc32.IEEETable, chunk)
				visit(Fate(fate), chunk)
			}
		}
		var stored uint32
		if binary.Read(body, binary.BigEndian, &stored) != nil || stored != sum {
			return damaged(l.path)
		}
		return nil
	})
}

// bytes returns the whole list, once it has been checked.
func (l List) bytes() ([]byte, error) {
	data := bytes.NewBuffer(l.line())
	start := data.Len()
	if info, err := os.Stat(l.path); err == nil {
		data.Grow(int(info.Size()))
	}
	err := l.eachChunk(func(_ Fate, encoded []byte) { data.Write(encoded) })
	return l.withChecksum(data.Bytes(), start), err
}
