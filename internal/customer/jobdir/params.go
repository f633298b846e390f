package jobdir

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"

	"capline/internal/base/safefile"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// imprintFile, in an upload's folder, holds the imprint of all its input's documents, and a checksum. Earlier releases wrote none.
const imprintFile = "imprint"

// HashOfParams is their SHA-256, or zero for none. It would confirm a guess at them, so it is only for the customer's own rows.
func HashOfParams(params []byte) ident.Hash {
	if len(params) == 0 {
		return ident.Hash{}
	}
	return sha256.Sum256(params)
}

// GuardParams refuses the job's parameters if they quote a document. Every owner who gets a task reads them, so that passage would
// be outside the cap. It checks all rows that were scanned, even those that are kept at home, or else the documents to be sent.
// It then saves what the parameters of reruns are checked against.
func (j *Job) GuardParams(ctx context.Context, in Input, documents sent.Source) error {
	if in.Scanned != nil {
		documents = sent.SourceOf(in.Scanned.Sent)
	}
	if passage, err := sent.PassagesOf(j.record.Params).FindIn(ctx, documents); passage != "" {
		return ErrQuotes(passage)
	} else if err != nil {
		return err
	}
	return safefile.WriteWith(j.Path(imprintFile), func(w io.Writer) error {
		sum := crc32.NewIEEE()
		if err := documents.WriteImprint(ctx, io.MultiWriter(w, sum)); err != nil {
			return err
		}
		_, err := w.Write(sum.Sum(nil))
		return err
	})
}

// CheckParams is for a rerun. It reports whether the upload's folder had more than a sample to go by.
func (j *Job) CheckParams(params []byte) (isWhole bool, _ error) {
	passages := sent.PassagesOf(params)
	file, err := os.Open(j.Path(imprintFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, j.checkSample(passages)
	} else if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	sum := crc32.NewIEEE()
	if passage, err := passages.FindInImprint(io.TeeReader(io.LimitReader(file, info.Size()-crc32.Size), sum)); passage != "" {
		return true, ErrQuotes(passage)
	} else if err != nil {
		return false, err
	}
	stored, err := io.ReadAll(file)
	if err == nil && string(stored) != string(sum.Sum(nil)) {
		err = damagedFile(file.Name())
	}
	return true, err
}

func (j *Job) checkSample(passages sent.Passages) error {
	sample, err := j.sample()
	for _, docs := range sample {
		for _, doc := range docs {
			if passage := passages.Find(doc); passage != "" {
				return ErrQuotes(passage)
			}
		}
	}
	return err
}

// ErrQuotes refuses parameters for what they have of a document.
func ErrQuotes(passage string) error {
	return api.Errorf(api.Invalid, "the parameters quote a whole document, or a long passage of one, from %.40q on. Every owner who gets a task reads them, outside the cap: "+
		"shorten the quotation, or make up an example", passage)
}
