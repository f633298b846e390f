package sent

import (
	"context"
	"fmt"
	"testing"

	"capline/internal/base/must"
)

// knownAttachments sends near copies of some texts, each attached to a new mail, and counts the mails that are known when they come again changed.
func knownAttachments(t *testing.T, copies int, isInSource bool, again change) (count int) {
	texts := wordy(100).matter(1, unchanged)
	batch := func(seed uint64, c change) *Index {
		mails := wordy(60).matter(seed+10, unchanged)
		return NewIndex(Source{Rows: matterRows, HasOthers: true, Reader: func(context.Context) func(uint32) (Document, error) {
			return func(row uint32) (Document, error) {
				attached := fmt.Appendf(nil, "%s\nREF%d%05d", c(int(row/2), string(texts[int(row)/2/copies].Bytes)), seed, row/2)
				doc := Document{ID: seed<<32 | uint64(row), Text: mails[row].Bytes, IsAttachment: row%2 == 1}
				if doc.IsAttachment {
					doc.Text = attached
				} else if isInSource {
					doc.Others = [][]byte{fmt.Appendf(nil, "%s\n%s", doc.Text, attached)}
				}
				return doc, nil
			}
		}})
	}
	m := must.Get(batch(2, again).Compare(t.Context(), listOf(t, batch(1, unchanged), Contents{})))
	for row := 0; row < matterRows; row += 2 {
		count += oneIf(m.Likeness[row] != New || m.Likeness[row+1] != New)
	}
	return count
}

// An extracted mail is known by its source too, which has a text attachment once more unless that is in base64.
func TestAnAttachmentThatItsMailsSourceRepeatsIsKnownAsAnyOther(t *testing.T) {
	others, edit := wordy(100).matter(2, unchanged), withWordsEdited(20)
	const few = 16
	amongNew := func(row int, text string) string {
		if row < few {
			return edit(row, text)
		}
		return string(others[row].Bytes)
	}
	for name, c := range map[string]struct {
		again    change
		returned int
	}{"endorsed anew": {unchanged, matterRows / 2}, "edited": {edit, matterRows / 2}, "edited among new ones": {amongNew, few}} {
		for _, copies := range []int{5, mostCopies} {
			apart, within := knownAttachments(t, copies, false, c.again), knownAttachments(t, copies, true, c.again)
			if 10*apart < 9*c.returned || within < apart {
				t.Errorf("of %d copies each, %s, %d mails are known, and %d if their sources repeat them", copies, name, apart, within)
			}
		}
	}
}
