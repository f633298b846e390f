// Package header finds the header of a model's file.
//
// The file begins with 16 bytes that name its format, and the offset and the size of its header, as little-endian
// numbers of 64 bits. The header is JSON, ends the file, and has the offsets of all else.
package header

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
)

const (
	family = "capline model "
	format = family + "2\n"
	// firstFormat differs only in that no layer has its attention in integers.
	firstFormat = family + "1\n"
)

// The reasons for which a file is refused.
var (
	ErrNotAModel   = errors.New(`it is not a converted model: make one with "python -m capline convert"`)
	ErrOtherFormat = errors.New("it was converted for another release of Capline: convert it again with this release's converter")
	ErrDamaged     = errors.New("it is cut short or damaged: copy or convert it again")
)

// Read decodes the header of a file of this size.
func Read(file io.ReaderAt, size int64, into any) error {
	var start struct {
		Format        [len(format)]byte
		Offset, Bytes int64
	}
	if size < int64(binary.Size(start)) {
		return ErrNotAModel
	}
	if err := binary.Read(io.NewSectionReader(file, 0, size), binary.LittleEndian, &start); err != nil {
		return err
	}
	switch name := string(start.Format[:]); {
	case !strings.HasPrefix(name, family):
		return ErrNotAModel
	case name != format && name != firstFormat:
		return ErrOtherFormat
	case start.Offset < 0 || start.Bytes < 0 || start.Offset+start.Bytes != size:
		return ErrDamaged
	}
	if err := json.NewDecoder(io.NewSectionReader(file, start.Offset, start.Bytes)).Decode(into); err != nil {
		return fmt.Errorf("%w (%w)", ErrDamaged, err)
	}
	return nil
}
