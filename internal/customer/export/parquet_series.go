package export

import (
	"encoding/hex"
	"strings"

	"capline/internal/customer/results"
	"capline/internal/proto/api"
	"capline/internal/worker/function"
)

// A series is the files that one chain of cursors gives. They are read as one table, so the first Parquet file among them
// settles the fields' types. Its cursor hands those on, and no other reader of the job can change them.
type series struct{ types []fieldType }

const typesSeparator = "-t"

func (s *series) isFixed() bool { return s != nil && len(s.types) > 0 }

func (s *series) typeOf(field int) fieldType {
	if s == nil || field >= len(s.types) {
		return fieldType{}
	}
	return s.types[field]
}

// addTo puts the types, if there are any, at the end of the next cursor.
func (s *series) addTo(news *results.News) {
	if !s.isFixed() || news == nil {
		return
	}
	var encoded []byte
	for _, t := range s.types {
		encoded = append(encoded, byte(t.values), byte(t.members))
	}
	news.Cursor += results.Cursor(typesSeparator + hex.EncodeToString(encoded))
}

// cutTypes leaves malformed types in the cursor, which then fails its check.
func cutTypes(cursor results.Cursor) (_ results.Cursor, types []fieldType) {
	bare, text, _ := strings.Cut(string(cursor), typesSeparator)
	encoded, err := hex.DecodeString(text)
	if err != nil || len(encoded) == 0 || len(encoded)%2 != 0 {
		return cursor, nil
	}
	for ; len(encoded) > 0; encoded = encoded[2:] {
		types = append(types, fieldType{kinds(encoded[0]), kinds(encoded[1])})
	}
	return results.Cursor(bare), types
}

// settleTypes widens the types that a file's rows have given by the function's examples, if it has no results or more files will follow.
func (source Source) settleTypes(columns []*typedColumn, hasResults bool) error {
	if len(columns) == 0 || source.series.isFixed() || source.examples == nil || hasResults && source.series == nil {
		return nil
	}
	records, err := source.examples(!hasResults)
	if err != nil {
		return err
	}
	for i, column := range columns {
		for _, record := range records {
			if i < len(record.Fields) {
				column.admit(nil, record.Fields[i])
			}
		}
		if source.series != nil {
			source.series.types = append(source.series.types, column.fieldType)
		}
	}
	return nil
}

func errMisfit(label results.Label, field function.Field, has fieldType) error {
	return api.Errorf(api.Invalid, "document %q has %.40s in its field %q, which holds %s in the Parquet files before this one, so they could not be read together: "+
		"read again with --since start, in the place of those files", label.ID, field.AppendJSON(nil), field.Name, has)
}
