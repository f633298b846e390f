package parquetrows

import (
	"math"
	"math/big"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// A scalar appends a value as JSON, if it has such a form.
type scalar func(text []byte, v parquet.Value) (_ []byte, ok bool)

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
		return func(text []byte, v parquet.Value) ([]byte, bool) {
			return append(text, new(big.Rat).SetFrac(unscaled(v), unit).FloatString(int(uint8(logical.Scale)))...), true
		}
	case *format.UUIDType:
		return func(text []byte, v parquet.Value) ([]byte, bool) {
			return appendText(text, uuid.UUID(v.ByteArray()).String()), true
		}
	case *format.DateType:
		return func(text []byte, v parquet.Value) ([]byte, bool) {
			return appendTime(text, time.Unix(int64(v.Int32())*secondsADay, 0), time.DateOnly), true
		}
	case *format.TimestampType:
		unit := logical.Unit.Value.Duration()
		aSecond := int64(time.Second / unit)
		return func(text []byte, v parquet.Value) ([]byte, bool) {
			return appendTime(text, time.Unix(v.Int64()/aSecond, v.Int64()%aSecond*int64(unit)), timeLayout), true
		}
	}
	return appendPhysical
}

func appendPhysical(text []byte, v parquet.Value) ([]byte, bool) {
	switch v.Kind() {
	case parquet.Boolean:
		return strconv.AppendBool(text, v.Boolean()), true
	case parquet.Int32:
		return strconv.AppendInt(text, int64(v.Int32()), 10), true
	case parquet.Int64:
		return strconv.AppendInt(text, v.Int64(), 10), true
	case parquet.Int96:
		return appendTime(text, time.Unix((int64(v.Int96()[2])-unixJulianDay)*secondsADay, v.Int96().Int64()), timeLayout), true
	case parquet.Float:
		return appendFloat(text, float64(v.Float()), 32), true
	case parquet.Double:
		return appendFloat(text, v.Double(), 64), true
	default:
		text, err := jsontext.AppendQuote(text, v.ByteArray())
		return text, err == nil
	}
}

func appendUnsigned(text []byte, v parquet.Value) ([]byte, bool) {
	if v.Kind() == parquet.Int32 {
		return strconv.AppendUint(text, uint64(v.Uint32()), 10), true
	}
	return strconv.AppendUint(text, v.Uint64(), 10), true
}

// appendFloat gives a whole number no point, since pandas makes floats of the integers in a column with a gap.
func appendFloat(text []byte, number float64, bits int) []byte {
	if math.IsNaN(number) || math.IsInf(number, 0) {
		return append(text, "null"...)
	}
	return strconv.AppendFloat(text, number, 'f', -1, bits)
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
