package cli

import (
	"fmt"
	"testing"
)

func TestCopiesOfAKeptFamilysTextsAreKeptInTheSameBatch(t *testing.T) {
	// One copy is in no family, and one is in a family of three. Blank documents are no copies.
	batch := func(from, members int) []string {
		return append([]string{exportOf(t, 200, func(row int) (family, text string) {
			if text = fmt.Sprint("note ", from+row); row == 150 || row == 160 {
				text = fmt.Sprint("note ", from+1)
			} else if row == 0 && from == 0 || row == 170 {
				text = ""
			}
			if row < members {
				family = "BOARD"
			} else if row >= 160 && row < 163 {
				family = fmt.Sprint("F", from)
			}
			return family, text
		})}, keepingLarge...)
	}
	firm := newIdleCustomer(t)
	first := firm.submit(batch(0, 100)...)
	if first.Local != 104 || firm.submit(batch(0, 100)...).ID != first.ID {
		t.Errorf("%d were kept, or the repeat gave another job", first.Local)
	}
	if delta := firm.submit(batch(1000, 7)...); delta.Local != 11 {
		t.Errorf("of a batch with 7 new members, %d were kept", delta.Local)
	}
}
