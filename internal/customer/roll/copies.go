package roll

import (
	"hash/crc32"
	"strings"

	"capline/internal/customer/intake"
)

// A Member is a document of a job, as its folder knows it.
type Member struct {
	ID string
	intake.Descriptor
}

// IsCopyOf reports whether two documents have the very same bytes. Their Text alone would take one kind of line break for another.
//
// A checksum covers the ID and then the bytes. CRCs are linear, so those of equal bytes differ just as they would for as many zeros.
func (m Member) IsCopyOf(other Member) bool {
	if m.Text != other.Text || m.Size != other.Size {
		return false
	}
	for _, own := range m.withoutID() {
		for _, others := range other.withoutID() {
			if own == others {
				return true
			}
		}
	}
	return false
}

var zeros [32 << 10]byte

// withoutID has two answers for an ID with spaces around it, since a file's name is summed whole and a row's ID without those.
func (m Member) withoutID() (sums []uint32) {
	ids := []string{m.ID}
	if trimmed := strings.TrimSpace(m.ID); trimmed != m.ID {
		ids = append(ids, trimmed)
	}
	for _, id := range ids {
		sum := crc32.ChecksumIEEE([]byte(id))
		for left := int(m.Size); left > 0; left -= len(zeros) {
			sum = crc32.Update(sum, crc32.IEEETable, zeros[:min(left, len(zeros))])
		}
		sums = append(sums, sum^m.Checksum)
	}
	return sums
}
