package jobdir

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"capline/internal/customer/intake"
)

// A blank document has no text to be known by, so it is known by its ID. A roll has only a checksum of 32 bits over that,
// which large uploads share by chance. It can show that no other upload has a document, and the IDs decide the rest.

// eachBlank visits those of an upload's group, with their places in it.
func (o *overlap) eachBlank(upload, group int, visit func(at int, s intake.Descriptor)) {
	o.room = o.rolls[upload].AppendDescriptors(o.room[:0], group)
	for at, s := range o.room {
		if s.Text == 0 {
			visit(at, s)
		}
	}
}

// nameBlanks fills o.blanks. It sets o.Unknown if it needs an ID from a group that was never sealed.
func (o *overlap) nameBlanks() error {
	const several = -1
	holders, needsIDs := map[uint32]int32{}, false
	for upload, j := range o.jobs {
		for group := range int(j.Terms().Groups) {
			o.eachBlank(upload, group, func(_ int, s intake.Descriptor) {
				if holder, isHeld := holders[s.Checksum]; !isHeld {
					holders[s.Checksum] = int32(upload)
				} else if int(holder) != upload {
					holders[s.Checksum], needsIDs = several, true
				}
			})
		}
	}
	if !needsIDs {
		return nil
	}
	for upload, j := range o.jobs {
		for g, err := range j.Contents().GroupsSoFar() {
			if err != nil {
				return err
			}
			o.eachBlank(upload, int(g.Place), func(at int, s intake.Descriptor) {
				switch {
				case holders[s.Checksum] != several:
				case at >= len(g.IDs):
					o.Unknown = true
				default:
					id := strings.TrimSpace(g.IDs[at]) // Earlier releases trimmed the IDs of rows.
					sum := sha256.Sum256(binary.BigEndian.AppendUint32([]byte(id), s.Checksum))
					o.blanks[rowOf{uint32(upload), s.Row}] = binary.BigEndian.Uint64(sum[:])
				}
			})
		}
	}
	return nil
}
