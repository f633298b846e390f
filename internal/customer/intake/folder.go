package intake

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// openFolder lists the folder's files, each ending in a zero byte, and then copies the lines of its shards.
// A listed file's ID is its path within the folder.
func (s *source) openFolder(ctx context.Context) error {
	s.opened.mailboxes, s.opened.archives = map[string]*mailbox{}, map[string]*unpacked{}
	s.newParser = func() parser { return folderParser{s, s.newJSONParser()} }
	err := s.useScratch(func(w io.Writer) error {
		if err := s.list(ctx, w, ""); err != nil {
			return err
		}
		if err := s.listStrayTables(w); err != nil {
			return err
		}
		s.isParquet = len(s.shards) > 0 && s.shards[0].isParquet
		if err := cmp.Or(s.checkPartsAreAlone(), s.checkShardsAreEvident()); err != nil {
			return err
		}
		if err := s.listEmptyShards(w); err != nil {
			return err
		}
		offset := s.listingEnd
		for i := range s.shards {
			s.shards[i].start = offset
			n, err := s.copyShard(ctx, w, s.shards[i])
			offset += n
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && s.isTableInParts() {
		return s.chooseParser(s.options)
	}
	return err
}

func (s *source) list(ctx context.Context, w io.Writer, prefix string) error {
	entries, skipped, err := s.readFolder(ctx, prefix)
	s.skipped += skipped
	if err != nil {
		return err
	}
	if entries.tableLog != "" {
		s.tableLog = prefix + entries.tableLog
	}
	slices.SortFunc(entries.starts, func(a, b int) int { return bytes.Compare(entries.name(a), entries.name(b)) })
	if s.isOwnFolder(prefix, entries) && s.leavesOut(prefix) {
		return nil
	}
	if prefix == "" && s.takeAsTable(entries) {
		return nil
	}
	holders := s.glanceAt(ctx, prefix, entries)
	for _, start := range entries.starts {
		path := prefix + string(entries.name(start))
		if err := s.listEntry(ctx, w, path, holders[path]); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *source) listEntry(ctx context.Context, w io.Writer, path string, g glance) error {
	if strings.HasSuffix(path, "/") {
		return s.list(ctx, w, path)
	} else if isOpened, err := s.listWithin(ctx, w, path, g); isOpened || err != nil {
		return err
	}
	if file := s.asShard(path); file.rows == notRows {
		return s.listFile(w, path)
	} else if !s.isOwnFile(path, s.fileHead(path)) || !s.leavesOut(path) {
		s.shards = append(s.shards, file)
	}
	return nil
}

func (s *source) listFile(w io.Writer, path string) error {
	s.firstListed, s.namesNatives = cmp.Or(s.firstListed, path), s.namesNatives || isNamedAsNative(path)
	s.listingEnd += int64(len(path)) + 1
	_, err := io.WriteString(w, path+"\x00")
	return err
}

// listEmptyShards takes an empty .json file as an empty document, unless it is one part of an export beside others.
func (s *source) listEmptyShards(w io.Writer) (err error) {
	if s.shardWith(manyRows) < 0 {
		s.shards = slices.DeleteFunc(s.shards, func(file shard) bool {
			if file.rows == noRow {
				err = cmp.Or(err, s.listFile(w, file.name))
			}
			return file.rows == noRow
		})
	}
	return err
}

// folderEntries packs names end to end, a folder's with a final slash. One
// folder may hold millions of files, too many for os.ReadDir.
type folderEntries struct {
	names  []byte
	starts []int
	// tableLog is a hidden name that says which rows of the folder's Parquet files still count.
	tableLog string
}

// leaveOut takes each name that is no document's.
func (e *folderEntries) leaveOut(name string) {
	if strings.HasPrefix(name, ".hoodie") {
		e.tableLog = name
	}
}

func (e *folderEntries) name(start int) []byte {
	return e.names[start : start+bytes.IndexByte(e.names[start:], 0)]
}

// has needs the entries in order.
func (e *folderEntries) has(name string) bool {
	_, found := slices.BinarySearchFunc(e.starts, []byte(name), func(start int, name []byte) int { return bytes.Compare(e.name(start), name) })
	return found
}

func (e *folderEntries) add(name string, isFolder bool) {
	e.starts = append(e.starts, len(e.names))
	e.names = append(e.names, name...)
	if isFolder {
		e.names = append(e.names, '/')
	}
	e.names = append(e.names, 0)
}

func (s *source) readFolder(ctx context.Context, prefix string) (entries folderEntries, skipped int, err error) {
	if s.holder != nil && prefix == "" {
		entries.add(s.holderName(), false)
		return entries, 0, nil
	} else if copied := s.copyOf(prefix); copied != nil {
		return copied.readFolder(prefix)
	}
	return readFolder(ctx, filepath.Join(s.path, prefix))
}

func readFolder(ctx context.Context, path string) (entries folderEntries, skipped int, err error) {
	folder, err := os.Open(path)
	if err != nil {
		return entries, skipped, err
	}
	defer func() { err = errors.Join(err, folder.Close()) }()
	for ctx.Err() == nil {
		batch, err := folder.ReadDir(1024)
		if err == io.EOF {
			return entries, skipped, nil
		}
		if err != nil {
			return entries, skipped, err
		}
		for _, entry := range batch {
			if isSystemFile(entry.Name()) {
				entries.leaveOut(entry.Name())
				files, err := countLeftOut(filepath.Join(path, entry.Name()))
				skipped += files
				if err != nil {
					return entries, skipped, err
				}
				continue
			}
			entries.add(entry.Name(), entry.IsDir())
		}
	}
	return entries, skipped, ctx.Err()
}

// countLeftOut counts the files under a hidden name. A Maildir hides every folder but its inbox, which is no reason to leave one out.
func countLeftOut(path string) (files int, _ error) {
	isFolder := func(name string) bool {
		info, err := os.Stat(filepath.Join(path, name))
		return err == nil && info.IsDir()
	}
	_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() { // What cannot be read counts once.
			files++
		}
		return nil
	})
	if files > 0 && (isFolder("cur") || isFolder("new")) {
		return 0, errHiddenMail(path)
	}
	return files, nil
}

func errHiddenMail(path string) error {
	return fmt.Errorf("%s is a folder of mail, and would be left out for the dot in its name: rename it to have it read, or move it away", path)
}

// marker matches the notes that Spark, Hadoop and Databricks leave beside a job's output.
var marker = regexp.MustCompile(`^_(SUCCESS|(started|committed)_(vacuum)?-?\d+|spark_metadata|temporary|(common_)?metadata)$`)

var systemNames = []string{"__MACOSX", "Icon\r", "Thumbs.db", "ehthumbs.db", "desktop.ini", "$RECYCLE.BIN", "System Volume Information", "@eaDir"}

// isSystemFile matches what file managers and tools leave among documents. Office locks an open file with one that starts with ~$.
func isSystemFile(name string) bool {
	return name[0] == '.' || name[0] == '_' && marker.MatchString(name) || strings.HasPrefix(name, "~$") ||
		strings.HasSuffix(name, "Zone.Identifier") || strings.HasSuffix(name, "_$folder$") ||
		slices.ContainsFunc(systemNames, func(system string) bool { return strings.EqualFold(name, system) })
}

type folderParser struct {
	source *source
	shards parser
}

func (p folderParser) cells() iter.Seq2[string, []byte] { return p.shards.cells() }

func (p folderParser) cell(name string) ([]byte, bool) { return p.shards.cell(name) }

func (p folderParser) next(lines *lineReader) (record, error) {
	offset := lines.offset
	if offset < p.source.listingEnd {
		path, err := lines.until(0)
		return record{offset: offset, id: path, path: path, isListed: true}, err
	}
	return p.shards.next(lines)
}
