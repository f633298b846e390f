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
	version = 2
	// profileVersion is that of the lists that earlier releases kept, which have their folder's key and not one of their own.
	profileVersion = 1
	// fingerprintBytes is the size of a fingerprint in a list.
	fingerprintBytes = 12
)

// An Entry describes what one job sent. A list is its Entry as a line of JSON, its sorted fingerprints, and their checksum.
type Entry struct {
	Version   int       `json:"version"`
	Job       ident.Job `json:"job"`
	Documents int       `json:"documents"`
	// Key is that of the fingerprints.
	Key api.Secret `json:"key"`
	// ByID is set for a job from before there were lists, whose documents are known only by their IDs.
	ByID bool `json:"by_id,omitempty"`
	// Set stands for all the documents that the command was given, in any order, whether or not they were sent.
	Set ident.Hash `json:"set,omitzero"`
	// Request stands for the function and the terms.
	Request ident.Hash `json:"request,omitzero"`
}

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

func (e Entry) line() []byte {
	e.Version = version
	line, _ := json.Marshal(e) // It holds nothing that can fail.
	return append(line, '\n')
}

// encode makes a list of the sorted fingerprints that isSent takes.
func (e Entry) encode(fingerprints []fingerprint, isSent func(row uint32) bool) []byte {
	for _, m := range fingerprints {
		if isSent(m.row) {
			e.Documents++
		}
	}
	data := slices.Grow(e.line(), e.bodyBytes())
	start := len(data)
	for _, m := range fingerprints {
		if isSent(m.row) {
			data = m.appendTo(data)
		}
	}
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data[start:]))
}

func (e Entry) bodyBytes() int { return e.Documents*fingerprintBytes + crc32.Size }

// ReadList reads the Entry of a job's list.
func ReadList(path string, job ident.Job) (List, error) {
	l := List{Entry: Entry{Job: job}, path: path}
	err := l.read(func(entry Entry, _ io.Reader) error {
		l.Entry = entry
		return nil
	})
	return l, err
}

func (l List) read(use func(entry Entry, body io.Reader) error) error {
	file, err := os.Open(l.path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	var entry Entry
	rest := bufio.NewReader(file)
	if line, err := rest.ReadSlice('\n'); err != nil || json.Unmarshal(line, &entry) != nil || entry.Job != l.Job {
		return damaged(l.path)
	}
	if entry.Version != version && entry.Version != profileVersion {
		return fmt.Errorf("%s is in format version %d, and this capline reads version %d: upgrade it", l.path, entry.Version, version)
	}
	return use(entry, rest)
}

// eachChunk visits a list's fingerprints in order, some at a time, and then checks them.
func (l List) eachChunk(visit func(encoded []byte)) error {
	return l.read(func(_ Entry, body io.Reader) error {
		var sum uint32
		chunk := make([]byte, min(l.Documents, 4096)*fingerprintBytes)
		for left := l.Documents * fingerprintBytes; left > 0; left -= len(chunk) {
			chunk = chunk[:min(left, len(chunk))]
			if _, err := io.ReadFull(body, chunk); err != nil {
				return damaged(l.path)
			}
			sum = crc32.Update(sum, crc32.IEEETable, chunk)
			visit(chunk)
		}
		var stored uint32
		if binary.Read(body, binary.BigEndian, &stored) != nil || stored != sum {
			return damaged(l.path)
		}
		return nil
	})
}

// bytes returns the whole list in today's format, once it has been checked.
func (l List) bytes() ([]byte, error) {
	data := bytes.NewBuffer(l.line())
	start := data.Len()
	if info, err := os.Stat(l.path); err == nil {
		data.Grow(int(info.Size()))
	}
	err := l.eachChunk(func(encoded []byte) { data.Write(encoded) })
	return binary.BigEndian.AppendUint32(data.Bytes(), crc32.ChecksumIEEE(data.Bytes()[start:])), err
}
