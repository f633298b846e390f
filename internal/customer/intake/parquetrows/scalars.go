package parquetrows

import (
	"errors"
	"math"
	"math/big"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// A scalar appends a value as JSON, or says why it cannot be an ID, a text or a family.
type scalar func(text []byte, v parquet.Value) ([]byte, error)

var (
	errNotUTF8 = errors.New("has bytes that are not UTF-8: decode that column to text")
	errRounded = errors.New("has a float so large that it may have lost digits: make that column again from its source, as text or as integers (in pandas, Int64)")
	errNoText  = errors.New("has a type that Capline cannot spell: cast that column to text, or to integers of 64 bits")
)

const (
	secondsADay = 24 * 60 * 60
	// unixJulianDay is 1970-01-01 in the count of days that Spark's 96-bit times have.
	unixJulianDay = 2_440_588
	timeLayout    = "2006-01-02 15:04:05.999999999"
)

func appendText(text []byte, value string) []byte {
	text, _ = jsontext.AppendQuote(text, value) // It replaces what is not UTF-8.
	return text
}

// scalarOf spells values as a dataframe prints them, so that an ID is the same in an export of another format.
func scalarOf(c *parquet.Column) scalar {
	switch logical := logicalType(c).(type) {
	case *format.IntType:
		if !logical.IsSigned {
			return appendUnsigned
		}
	case *format.DecimalType:
		unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(uint8(logical.Scale))), nil)
		return func(text []byte, v parquet.Value) ([]byte, error) {
			number := new(big.Rat).SetFrac(unscaled(v), unit)
			if number.IsInt() { // It must match the same number in a column of another scale.
				return number.Num().Append(text, 10), nil
			}
			return append(text, number.FloatString(int(uint8(logical.Scale)))...), nil
		}
	case *format.UUIDType:
		return func(text []byte, v parquet.Value) ([]byte, error) {
			return appendText(text, uuid.UUID(v.ByteArray()).String()), nil
		}
	case *format.DateType:
		return func(text []byte, v parquet.Value) ([]byte, error) {
			return appendTime(text, time.Unix(int64(v.Int32())*secondsADay, 0), time.DateOnly), nil
		}
	case *format.TimeType:
		return func(text []byte, _ parquet.Value) ([]byte, error) { return text, errNoText }
	case *format.TimestampType:
		unit := logical.Unit.Value.Duration()
		aSecond := int64(time.Second / unit)
		return func(text []byte, v parquet.Value) ([]byte, error) {
			return appendTime(text, time.Unix(v.Int64()/aSecond, v.Int64()%aSecond*int64(unit)), timeLayout), nil
		}
	}
	return appendPhysical
}

func appendPhysical(text []byte, v parquet.Value) ([]byte, error) {
	switch v.Kind() {
	case parquet.Boolean:
		return strconv.AppendBool(text, v.Boolean()), nil
	case parquet.Int32:
		return strconv.AppendInt(text, int64(v.Int32()), 10), nil
	case parquet.Int64:
		return strconv.AppendInt(text, v.Int64(), 10), nil
	case parquet.Int96:
		return appendTime(text, time.Unix((int64(v.Int96()[2])-unixJulianDay)*secondsADay, v.Int96().Int64()), timeLayout), nil
	case parquet.Float:
		return appendFloat(text, float64(v.Float()), 32, 1<<24)
	case parquet.Double:
		return appendFloat(text, v.Double(), 64, 1<<53)
	case parquet.FixedLenByteArray: // Half floats, intervals and Polars' Int128 are such bytes, and may happen to be UTF-8.
		return text, errNoText
	default:
		text, err := jsontext.AppendQuote(text, v.ByteArray())
		if err != nil {
			return text, errNotUTF8
		}
		return text, nil
	}
}

func appendUnsigned(text []byte, v parquet.Value) ([]byte, error) {
	if v.Kind() == parquet.Int32 {
		return strconv.AppendUint(text, uint64(v.Uint32()), 10), nil
	}
	return strconv.AppendUint(text, v.Uint64(), 10), nil
}

// appendFloat gives a whole number no point, since pandas makes floats of the integers in a column with a gap.
// From exactBelow on, several integers become one float.
func appendFloat(text []byte, number float64, bits int, exactBelow float64) ([]byte, error) {
	if math.IsNaN(number) || math.IsInf(number, 0) {
		return append(text, "null"...), nil
	} else if math.Abs(number) >= exactBelow {
		return text, errRounded
	}
	return strconv.AppendFloat(text, number, 'f', -1, bits), nil
}

func appendTime(text []byte, t time.Time, layout string) []byte {
	return append(t.UTC().AppendFormat(append(text, '"'), layout), '"')
}

// unscaled returns a decimal's digits. As bytes they are big-endian, in two's complement.
func unscaled(v parquet.Value) *big.Int {
	switch v.Kind() {
	case parquet.Int32:
		return big.NewInt(int64(v.Int32()))
	case parquet.Int64:
		return big.NewInt(v.Int64())
	default:
		raw := v.ByteArray()
		digits := new(big.Int).SetBytes(raw)
		if len(raw) > 0 && raw[0] >= 0x80 {
			digits.Sub(digits, new(big.Int).Lsh(big.NewInt(1), uint(8*len(raw))))
		}
		return digits
	}
}
