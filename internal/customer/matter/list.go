package matter

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"io"

	"capline/internal/base/must"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// In a list, a record is its Header as a line of JSON, and then its families.

// keying puts the families' digests under a list's key. Unlike a keyed hash it can be undone with that key,
// so lists that have different keys still fold into one matter.
func keying(key api.Secret, job ident.Job) cipher.Stream {
	own := must.Get(hkdf.Expand(sha256.New, key[:], "capline matter "+job.String(), 32))
	return cipher.NewCTR(must.Get(aes.NewCipher(own)), make([]byte, aes.BlockSize))
}

// Section returns the record as a list's Contents.Matter.
func (r Record) Section() (func(api.Secret) (int, func(io.Writer) error), error) {
	line := append(must.Get(json.Marshal(r.Header)), '\n')
	size, err := r.writeFamilies(io.Discard)
	return func(key api.Secret) (int, func(io.Writer) error) {
		return len(line) + int(size), func(w io.Writer) error {
			if _, err := w.Write(line); err != nil {
				return err
			}
			_, err := r.writeFamilies(cipher.StreamWriter{S: keying(key, r.Job), W: w})
			return err
		}
	}, err
}

func (r Record) writeFamilies(w io.Writer) (size int64, _ error) {
	out := bufio.NewWriterSize(w, bufferBytes)
	err := r.Families(func(family []Row) {
		encoded := appendFamily(out.AvailableBuffer(), family)
		size += int64(len(encoded))
		_, _ = out.Write(encoded) // Flush has the error.
	})
	if err != nil {
		return 0, err
	}
	return size, out.Flush()
}

// OfList returns a list's record. That of an earlier release or of a program has none.
func OfList(l sent.List) (r Record, found bool, _ error) {
	if l.Matter == 0 {
		return r, false, nil
	}
	read := func(use func(line []byte, families io.Reader) error) error {
		return l.ReadMatter(func(section io.Reader) error {
			in := bufio.NewReaderSize(section, bufferBytes)
			line, err := in.ReadBytes('\n')
			if err != nil {
				return err
			}
			return use(line, cipher.StreamReader{S: keying(l.Key, l.Job), R: in})
		})
	}
	r = Record{Job: l.Job, Uploaded: l.Documents > 0, InList: true, Families: func(visit func([]Row)) error {
		return read(func(_ []byte, families io.Reader) error { return readFamilies(families, visit) })
	}}
	err := read(func(line []byte, _ io.Reader) error { return json.Unmarshal(line, &r.Header) })
	return r, err == nil, err
}
