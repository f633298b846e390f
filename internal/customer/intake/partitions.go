package intake

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/url"
	"path"
	"strings"
)

// partitionsOf returns the columns that a partitioned table has only in its folders' names, as in year=2024/part-0.parquet.
func partitionsOf(name string) map[string]string {
	unescape := func(text string) string {
		plain, _ := url.PathUnescape(text) // It is empty if a % stands for itself.
		return cmp.Or(plain, text)
	}
	columns := map[string]string{}
	for folder := range strings.SplitSeq(path.Dir(name), "/") {
		if key, value, found := strings.Cut(folder, "="); found {
			columns[unescape(key)] = unescape(strings.TrimSuffix(value, "__HIVE_DEFAULT_PARTITION__"))
		}
	}
	return columns
}

// familyPartitionsOf is for JSON Lines, whose folders may be no partitions at all, and so never give an ID or a text.
func (o Options) familyPartitionsOf(name string) map[string]string {
	columns := partitionsOf(name)
	maps.DeleteFunc(columns, func(column, _ string) bool {
		return o.NoFamilies || !familyNames.has(plainName(column)) && !IsSameName(column, o.FamilyColumn)
	})
	return columns
}

// copyWithColumns puts the columns first in each line's object, so that a row's own value prevails.
func copyWithColumns(w io.Writer, text io.Reader, columns map[string]string) (written int64, _ error) {
	if len(columns) == 0 {
		return io.Copy(w, text)
	}
	opening, _ := json.Marshal(columns) // Any string can be written.
	opening[len(opening)-1] = ','
	for lines, isStart := bufio.NewReader(text), true; ; {
		piece, end := lines.ReadSlice('\n')
		if isStart {
			piece = bytes.Replace(piece, []byte("{"), opening, 1)
		}
		n, err := w.Write(piece)
		written, isStart = written+int64(n), end == nil
		if err != nil || errors.Is(end, io.EOF) {
			return written, err
		} else if end != nil && !errors.Is(end, bufio.ErrBufferFull) {
			return written, end
		}
	}
}
