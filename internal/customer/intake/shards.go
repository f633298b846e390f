package intake

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"sort"
)

// A shard is one of a folder's files of JSON Lines. Its lines are copied to the source's file, from start on.
type shard struct {
	name  string
	start int64
}

// shardName matches what may be a shard. Spark and its like call theirs .json, which may also be one document.
var shardName = regexp.MustCompile(`(?i)\.(jsonl|ndjson|jsonlines|ldjson|(json))(\.(gz|bz2|zst|zstd))?$`)

func (s *source) isShard(name string) bool {
	match := shardName.FindStringSubmatch(name[max(0, len(name)-len(".jsonlines.zstd")):])
	if match == nil || s.options.WholeFiles {
		return false
	}
	isShard := match[2] == "" || match[3] != ""
	if !isShard {
		// A file that cannot be read is reported when it is read as a document.
		_ = s.readShard(name, func(text io.Reader) error {
			lines := &lineReader{buffer: bufio.NewReader(text)}
			first, err := (&jsonParser{options: s.options}).next(lines)
			isShard = errors.Is(err, io.EOF) || err == nil && first.problem == nil
			return nil
		})
	}
	return isShard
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
