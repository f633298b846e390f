package resultfmt

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// A vector is a field that a module prints as the base64 of little-endian float32s. Text would take three times their
// room, so a result stores the line with each vector's count in its place, then a newline, and then the numbers' bytes.

const numberBytes = 4

// Store checks a line that a module printed, and returns it as a result has it.
func (d Layout) Store(line string) (string, error) {
	record, err := ParseRecord(line, d.Fields)
	if err != nil || len(d.Vectors) == 0 {
		return line, err
	}
	var numbers []byte
	for i, field := range record.Fields {
		if !d.hasVector(field) {
			continue
		}
		raw, err := decodeBase64(field)
		if field.Value[0] != '"' || err != nil || readVector(string(raw)) == nil {
			return "", fmt.Errorf("%w: the vector %s must be null, or the base64 of finite little-endian float32s", ErrBadOutput, field.Name)
		}
		record.Fields[i].Value, numbers = strconv.AppendInt(nil, int64(len(raw)/numberBytes), 10), append(numbers, raw...)
	}
	return string(record.Line()) + "\n" + string(numbers), nil
}

// decodeBase64 spares a string with no escape a second and a third pass as JSON.
func decodeBase64(field Field) ([]byte, error) {
	if bytes.IndexByte(field.Value, '\\') >= 0 {
		return base64.StdEncoding.DecodeString(field.Text())
	}
	return base64.StdEncoding.AppendDecode(nil, bytes.Trim(field.Value, `"`))
}

// Read undoes Store.
func (d Layout) Read(stored string) (Record, error) {
	if len(d.Vectors) == 0 {
		return ParseRecord(stored, d.Fields)
	}
	line, numbers, _ := strings.Cut(stored, "\n")
	record, err := ParseRecord(line, d.Fields)
	for i, field := range record.Fields {
		if !d.hasVector(field) {
			continue
		}
		count, err := strconv.Atoi(string(field.Value))
		if err != nil || count < 0 || count > len(numbers)/numberBytes {
			return Record{}, ErrBadResult
		}
		vector := readVector(numbers[:count*numberBytes])
		if numbers = numbers[count*numberBytes:]; vector == nil {
			return Record{}, ErrBadResult
		}
		record.Fields[i] = Field{Name: field.Name, Vector: vector, Width: max(0, d.Widths[field.Name])}
	}
	return record, err
}

func (d Layout) hasVector(field Field) bool {
	return slices.Contains(d.Vectors, field.Name) && !bytes.Equal(field.Value, []byte("null"))
}

// readVector returns nil unless raw is whole numbers that JSON can show.
func readVector(raw string) []float32 {
	const exponent = 0xff << 23
	if len(raw)%numberBytes != 0 {
		return nil
	}
	vector := make([]float32, len(raw)/numberBytes)
	for i := 0; i < len(vector) && len(raw) >= numberBytes; i, raw = i+1, raw[numberBytes:] {
		bits := uint32(raw[0]) | uint32(raw[1])<<8 | uint32(raw[2])<<16 | uint32(raw[3])<<24
		if bits&exponent == exponent {
			return nil
		}
		vector[i] = math.Float32frombits(bits)
	}
	return vector
}

// printed returns a field's value as a module prints it.
func (f Field) printed() []byte {
	if f.Vector == nil {
		return f.Value
	}
	raw, _ := binary.Append([]byte{}, binary.LittleEndian, f.Vector) // Numbers have a fixed size.
	text, _ := json.Marshal(raw)                                     // Any bytes can be written.
	return text
}
