package intake

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"unicode/utf8"

	"capline/internal/proto/included"
)

// What is found here depends on one row alone, so any core may find it.

// check returns what is wrong with a record, before its content is read.
func (r *reader) check(record *record) error {
	switch notUTF8 := record.nameThatIsNotUTF8(); {
	case record.problem != nil:
		return record.problem
	case len(record.id) == 0:
		return errors.New("the ID is empty")
	case len(record.givenID()) > MaxIDBytes:
		return fmt.Errorf("the ID is longer than %d bytes", MaxIDBytes)
	case !utf8.Valid(record.id) && record.isListed:
		return fmt.Errorf("the name %q is not UTF-8: rename the file", record.id)
	case notUTF8 != "":
		return fmt.Errorf("%s %w", notUTF8, errNotUTF8)
	case r.source.options.Encoding != RawEncoding && !utf8.Valid(record.text):
		// Passed on, the same words would get another label than in a UTF-8 file.
		return fmt.Errorf("the text %w", errFileNotUTF8)
	case included.IsMarked(record.text):
		return errors.New("the text begins with the bytes that mark included columns, so it would be read as those")
	case len(record.path) > 0 && !record.isListed && r.source.listingEnd > 0:
		return errors.New("the row names a file, and the folder's files are documents too: pass this file in place of the folder")
	case r.source.options.TextColumn == "" && r.standsForAFile(*record):
		return fmt.Errorf("the text %q is the path of a file, and other rows hold text: give paths a column of their own, with --root if they start from another folder, or take it as text with --text-column", record.text)
	}
	return nil
}

// A summary is what the first pass keeps of a document.
type summary struct {
	place  place
	digest Digest
	names  names
	sum    [sha256.Size]byte
	// isExtracted tells that an extractor takes it.
	isExtracted bool
}

func summarize(r *record, content []byte) summary {
	sum := sha256.Sum256(content)
	return summary{
		place:  place{r.offset, uint32(len(content)), checksum(r.id, content)},
		digest: digestOf(r.id, content, sum),
		names:  names{nameHash(r.id), nameHash(r.familyName())},
		sum:    sum,

		isExtracted: extractorOf(r.fileName(), content) != nil,
	}
}
