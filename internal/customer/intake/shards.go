package intake

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sort"
)

// A shard is one of a folder's files of JSON Lines. Its lines are copied to the source's file, from start on.
type shard struct {
	name  string
	start int64
	rows  rowCount
}

// shardName matches what may be a shard. Spark and its like call theirs .json, which may also be one document.
var shardName = regexp.MustCompile(`(?i)\.(jsonl|ndjson|jsonlines|ldjson|(json))(\.(gz|bz2|zst|zstd))?$`)

// A rowCount is how far a file shows itself to be a shard.
type rowCount uint8

const (
	notRows rowCount = iota
	noRow
	oneRow
	// manyRows is also for a file whose name leaves no doubt.
	manyRows
)

func (s *source) rowsIn(name string) (rows rowCount) {
	match := shardName.FindStringSubmatch(name[max(0, len(name)-len(".jsonlines.zstd")):])
	if match == nil || s.options.WholeFiles {
		return notRows
	}
	if match[2] == "" || match[3] != "" {
		return manyRows
	}
	// A file that cannot be read is reported when it is read as a document.
	_ = s.readShard(name, func(text io.Reader) error {
		lines := &lineReader{buffer: bufio.NewReader(text)}
		if first, err := (&jsonParser{options: s.options}).next(lines); errors.Is(err, io.EOF) {
			rows = noRow
		} else if err == nil && first.problem == nil {
			rows = manyRows
			if _, _, err := lines.nextRecord(); err != nil {
				rows = oneRow
			}
		}
		return nil
	})
	return rows
}

// checkShardsAreEvident refuses a folder of files with one object each, unless a flag says that they are rows.
func (s *source) checkShardsAreEvident() error {
	has := func(rows rowCount) int {
		return slices.IndexFunc(s.shards, func(file shard) bool { return file.rows == rows })
	}
	if i := has(oneRow); i >= 0 && has(manyRows) < 0 && s.options.IDColumn+s.options.TextColumn+s.options.PathColumn == "" {
		return fmt.Errorf("%s is one JSON object, which could be a document or a row that describes one: pass --whole-files to label all of each file under its name, or --text-column with a key to label just that under the object's ID",
			filepath.Join(s.path, s.shards[i].name))
	}
	return nil
}

func (s *source) readShard(name string, read func(io.Reader) error) error {
	found, err := (&reader{source: s}).fileOf(record{path: []byte(name), isListed: true})
	if err != nil {
		return err
	}
	file, err := os.Open(found.path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	text, _, err := asText(file, s.options.Encoding)
	if err == nil {
		err = errors.Join(read(text), text.Close())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(s.path, name), err)
	}
	return nil
}

// shardAt returns the shard that holds an offset, or nil for one in the folder's listing.
func (s *source) shardAt(offset int64) *shard {
	if after := sort.Search(len(s.shards), func(i int) bool { return s.shards[i].start > offset }); after > 0 {
		return &s.shards[after-1]
	}
	return nil
}
