package escrow

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/headway"
	"capline/internal/base/safefile"
	"capline/internal/proto/ident"
)

// A copy is a file, named by the hash of its key: one line, and then the blob.
// Another number in that line is damage, so a later format must name its files otherwise.
const (
	format      = 1
	lineFormat  = "capline-copy %d %s %020d %x\n"
	draftPrefix = "draft-"
)

// ownName matches copies and drafts. The folder may hold more, as the root of a disk does.
var ownName = regexp.MustCompile(`^([0-9a-f]{64}|` + draftPrefix + `.*)$`)

var errDamagedCopy = errors.New("a ledger's copy of the blob is damaged")

// A label describes a copy.
type label struct {
	Key    string     `json:"key"`
	Size   int64      `json:"size"`
	Digest ident.Hash `json:"digest"`
}

// line has the same length whatever the size and the digest.
func (l label) line() []byte { return fmt.Appendf(nil, lineFormat, format, l.Key, l.Size, l.Digest[:]) }

// An item is what a ledger knows of its copy of a blob.
type item struct {
	label
	// written is no earlier than the blob's last write to the store. It is never saved, so a restart only makes the wait longer.
	written time.Time
	due     check
	// stop is set while the copy is being tended, and ends that.
	stop context.CancelFunc
	// failure is why the store, which lacks the blob, has not taken it again.
	failure error
}

// A shelf is one ledger's copies.
type shelf struct {
	dir       string
	freeBytes func(dir string) (int64, error)
	refused   atomic.Pointer[refusal]
	// wasMissing tells that there was no folder at the start, as on a new disk.
	wasMissing bool
	// onLoss hears of a copy that turns out damaged or gone.
	onLoss func()
	// bulkBytes sums up the items within bulk.
	bulk      scope
	bulkBytes atomic.Int64

	// creating lets one draft be made at a time. The system does no more in one folder, and its waiters spin.
	creating sync.Mutex
	folder   *folderSync
	// mu also covers renames and removals, so that the files and the items agree.
	mu    sync.Mutex
	items map[string]*item
}

func openShelf(dir string, bulk scope, log *slog.Logger) (*shelf, error) {
	s := &shelf{dir: dir, bulk: bulk, freeBytes: safefile.FreeBytes, items: map[string]*item{}}
	s.folder = newFolderSync(func() error { return safefile.SyncDir(dir) })
	files, err := os.ReadDir(dir)
	s.wasMissing = errors.Is(err, os.ErrNotExist)
	if err != nil && !s.wasMissing {
		return nil, err
	}
	for _, file := range files {
		if !ownName.MatchString(file.Name()) {
			continue
		}
		path := filepath.Join(dir, file.Name())
		switch l, err := readLabel(path); {
		case strings.HasPrefix(file.Name(), draftPrefix):
		case err == nil && path == s.path(l.Key):
			// The store may have lost its power together with this ledger.
			s.items[l.Key] = &item{label: l, written: time.Now(), due: bySize}
			s.count(l.Key, l.Size)
			continue
		case err == nil || errors.Is(err, errDamagedCopy):
			log.Warn("removing a damaged copy of a recent blob", "file", path)
		default:
			return nil, err
		}
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func readLabel(path string) (l label, err error) {
	file, err := os.Open(path)
	if err != nil {
		return l, err
	}
	defer func() { _ = file.Close() }()
	var version int
	var digest []byte
	line, _ := bufio.NewReader(file).ReadSlice('\n') // One that is cut short does not scan.
	if _, err := fmt.Sscanf(string(line), lineFormat, &version, &l.Key, &l.Size, &digest); err != nil || len(digest) != len(l.Digest) {
		return l, errDamagedCopy
	}
	l.Digest = ident.Hash(digest)
	info, err := file.Stat()
	if err == nil && (string(line) != string(l.line()) || info.Size() != int64(len(line))+l.Size) {
		err = errDamagedCopy
	}
	return l, err
}

// SoundFiles lists the copies in a stopped ledger's Config.Dir that can be read whole. Each may be put, under its name, in another's.
func SoundFiles(dir string) (paths []string) {
	files, _ := os.ReadDir(dir) // It gives those that it could read.
	for _, file := range files {
		if path := filepath.Join(dir, file.Name()); !strings.HasPrefix(file.Name(), draftPrefix) && isSound(path) {
			paths = append(paths, path)
		}
	}
	return paths
}

func isSound(path string) bool {
	l, err := readLabel(path)
	if err != nil {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	digest, err := digestOf(l.in(file))
	return err == nil && digest == l.Digest
}

func digestOf(r io.Reader) (ident.Hash, error) {
	sum := sha256.New()
	_, err := io.Copy(sum, r)
	return ident.Hash(sum.Sum(nil)), err
}

func (s *shelf) path(key string) string {
	return filepath.Join(s.dir, fmt.Sprintf("%x", sha256.Sum256([]byte(key))))
}

// each visits the items in a scope, under the lock.
func (s *shelf) each(within scope, visit func(*item)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if it := s.items[string(within)]; it != nil {
		visit(it)
	} else if within.isFolder() {
		for key, it := range s.items {
			if within.has(key) {
				visit(it)
			}
		}
	}
}

// remove needs the lock. It syncs nothing, since a copy that a crash brings back is judged again.
// One whose file stays is judged again too.
func (s *shelf) remove(it *item) {
	if it.stop != nil {
		it.stop()
	}
	if err := os.Remove(s.path(it.Key)); err == nil || errors.Is(err, os.ErrNotExist) {
		delete(s.items, it.Key)
		s.count(it.Key, -it.Size)
	}
}

// lose is remove for a copy that should have stayed.
func (s *shelf) lose(it *item) {
	s.remove(it)
	s.onLoss()
}

func (s *shelf) count(key string, bytes int64) {
	if s.bulk.has(key) {
		s.bulkBytes.Add(bytes)
	}
}

// open streams a copy. A damaged one fails in place of its end, and is removed, so that another holder sends its own.
func (s *shelf) open(ctx context.Context, key string) (body io.ReadCloser, err error) {
	err = fmt.Errorf("a ledger has just given up its copy of %s", key)
	s.each(scope(key), func(it *item) {
		var file *os.File
		if file, err = os.Open(s.path(key)); err == nil {
			body = headway.Reader(ctx, &checkedReader{file, it.in(file), sha256.New(), it.label, s})
		} else if errors.Is(err, os.ErrNotExist) {
			s.lose(it)
		}
	})
	return body, err
}

func (l label) in(file *os.File) io.Reader {
	return io.NewSectionReader(file, int64(len(l.line())), l.Size)
}

type checkedReader struct {
	io.Closer
	blob  io.Reader
	sum   hash.Hash
	label label
	shelf *shelf
}

func (c *checkedReader) Read(p []byte) (int, error) {
	n, err := c.blob.Read(p)
	c.sum.Write(p[:n])
	if !errors.Is(err, io.EOF) || ident.Hash(c.sum.Sum(nil)) == c.label.Digest {
		return n, err
	}
	c.shelf.each(scope(c.label.Key), func(it *item) {
		if it.label == c.label {
			c.shelf.lose(it)
		}
	})
	return 0, errDamagedCopy
}
