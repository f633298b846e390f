package sent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
)

// Weak likeness counts once a quarter of the rows have a stronger one, and a raw mail is one row with all of its attachments.
func TestNewNoticesCountAsSentNoMoreOftenIfRawMailsHaveThemAttached(t *testing.T) {
	const ofRareForms = 64 // Those look like restamped copies, wherever they are.
	forms := wordy(100).matter(1, unchanged)
	notice := writer(func(dice *rand.Rand, row int) string {
		form := row / 8
		if row >= ofRareForms {
			form = ofRareForms + (row-ofRareForms)/17
		}
		return fmt.Sprintf("Ticket %06d: %s Account %06d", dice.IntN(1e6), forms[form].Bytes, dice.IntN(1e6))
	})
	known := func(rows int) int {
		batch := func(seed uint64) *Index {
			mails, notices := wordy(60).matter(seed+10, unchanged), notice.matter(seed, unchanged)
			return NewIndex(Source{Rows: rows, HasOthers: true, Reader: func(context.Context) func(uint32) (Document, error) {
				return func(row uint32) (Document, error) {
					doc := Document{ID: seed<<32 | uint64(row), Text: mails[row%matterRows].Bytes}
					if rows == matterRows {
						doc.Others = [][]byte{doc.Text, notices[row].Bytes}
					} else if row >= matterRows {
						doc.Text = notices[row-matterRows].Bytes
					}
					return doc, nil
				}
			}})
		}
		return must.Get(batch(2).Compare(t.Context(), listOf(t, batch(1), Contents{}))).Known
	}
	loose, attached := known(2*matterRows), known(matterRows)
	if loose != ofRareForms {
		t.Fatalf("%d loose notices count as sent", loose)
	}
	knownbugs.Expect(t, "attached-notices-count-as-sent", attached > loose, fmt.Sprintf("%d attached notices count as sent, and %d loose ones", attached, loose))
}
