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
// readBackFile then has that of the documents that were uploaded.
const imprintFile, readBackFile = "imprint", "imprint-of-upload"

// HashOfParams is their SHA-256, or zero for none. It would confirm a guess at them, so it is only for the customer's own rows.
func HashOfParams(params []byte) ident.Hash {
	if len(params) == 0 {
		return ident.Hash{}
	}
	return sha256.Sum256(params)
}

// GuardParams refuses the job's parameters if they quote a document. Every owner who gets a task reads them, so that passage would
// be outside the cap. It checks all rows that were scanned, even those that are kept at home, or else all that a program sends or keeps.
// It then saves what the parameters of reruns are checked against.
func (j Listing) GuardParams(ctx context.Context, in Input, documents sent.Source) error {
	if in.Scanned != nil {
		documents = sent.SourceOf(in.Scanned.Sent)
	} else if groups, err := j.Contents().KeptGroups(nil); err != nil {
		return err
	} else if len(groups) > 0 {
		// A program that has yet to run them is refused for its list, and an earlier release's folder has no such texts.
		if _, err := os.Stat(j.Path(SpoolDir, keptGroupFile(groups[0].Place))); err == nil {
			documents = joined(j.keptDocuments(groups), documents)
		}
	}
	if passage, err := sent.PassagesOf(j.record.Params).FindIn(ctx, documents); passage != "" {
		return ErrQuotes(passage)
	} else if err != nil {
		return err
	}
	if _, err := os.Stat(j.Path(imprintFile)); err == nil && in.Scanned == nil && j.HasList() {
		return nil // It was saved just before the list, which has fixed the job's documents.
	}
	return j.saveImprint(imprintFile, func(w io.Writer) error { return documents.WriteImprint(ctx, w) })
}

func (j Listing) saveImprint(name string, write func(io.Writer) error) error {
	return safefile.WriteWith(j.Path(name), func(w io.Writer) error {
		sum := crc32.NewIEEE()
		if err := write(io.MultiWriter(w, sum)); err != nil {
			return err
		}
		_, err := w.Write(sum.Sum(nil))
		return err
	})
}

// ErrNoImprint tells that only MakeImprint can give the folder one.
var ErrNoImprint = errors.New("the job's folder has no imprint of its documents")

// FindInImprint returns the passage that find does, and reports whether the imprint has the documents that were not sent too.
func (j Listing) FindInImprint(find func(io.Reader) (string, error)) (passage string, isWhole bool, _ error) {
	file, err := os.Open(j.Path(imprintFile))
	if isWhole = !errors.Is(err, fs.ErrNotExist); !isWhole {
		file, err = os.Open(j.Path(readBackFile))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return "", false, ErrNoImprint
	} else if err != nil {
		return "", false, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	info, err := file.Stat()
	if err != nil {
		return "", false, err
	}
	sum := crc32.NewIEEE()
	if passage, err = find(io.TeeReader(io.LimitReader(file, info.Size()-crc32.Size), sum)); passage != "" || err != nil {
		return passage, isWhole, err
	}
	stored, err := io.ReadAll(file)
	if err == nil && string(stored) != string(sum.Sum(nil)) {
		err = damagedFile(file.Name())
	}
	return "", isWhole, err
}

// ErrQuotes refuses parameters for what they have of a document.
func ErrQuotes(passage string) error {
	return api.Errorf(api.Invalid, "the parameters quote a whole document, or a long passage of one, from %.40q on. Every owner who gets a task reads them, outside the cap: "+
		"shorten the quotation, or make up an example", passage)
}
