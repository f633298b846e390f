package intake

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"
)

// roots are the folders that documents may come from. An input often comes from
// another party, so neither a path nor a link in it may reach outside them and
// have some private file sent to volunteers.
type roots struct {
	// named are as the user spelled them, and real are the same without links.
	named, real []string
}

// folderOf returns the folder that an input came with. A pipe has none, wherever its name lies, and nor has a name for an open file.
func folderOf(input string, info fs.FileInfo) string {
	if info.IsDir() {
		return input
	}
	folder := filepath.Dir(input)
	resolved, _ := filepath.Abs(folder) // newRoots meets the same errors.
	resolved, _ = filepath.EvalSymlinks(resolved)
	if !info.Mode().IsRegular() || resolved == "/dev" || within([]string{"/dev/fd", "/proc"}, resolved) {
		return ""
	}
	return folder
}

func newRoots(input, extra string) (r roots, err error) {
	for _, root := range []string{input, extra} {
		if root == "" {
			continue
		}
		if root, err = filepath.Abs(root); err != nil {
			return r, err
		}
		resolved, err := filepath.EvalSymlinks(root)
		if err != nil {
			return r, fmt.Errorf("cannot read the folder %s: %w", root, err)
		}
		r.named, r.real = append(r.named, root), append(r.real, resolved)
	}
	return r, nil
}

func within(folders []string, path string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool {
		relative, err := filepath.Rel(folder, path)
		return err == nil && filepath.IsLocal(relative)
	})
}

func (r roots) outside(what string) error {
	if len(r.named) == 0 {
		return fmt.Errorf("a piped input has no folder to find %s in, nor has one in a bucket: name one with --root", what)
	}
	return fmt.Errorf("%s lies outside %s: if it is meant to be sent, name a folder that holds it with --root", what, r.named[len(r.named)-1])
}

// find returns the file that a record's path names.
func (r *reader) find(written string) (string, fs.FileInfo, error) {
	plain := string(localPath([]byte(written)))
	path, info, err := r.findPath(plain)
	// A link has no relative form, so exports write file:///TEXT/1.txt for a file in the delivery.
	if err != nil && plain != written {
		return r.findPath(strings.TrimLeft(plain, "/"))
	}
	return path, info, err
}

func (r *reader) findPath(written string) (string, fs.FileInfo, error) {
	roots := r.source.roots
	given := filepath.FromSlash(strings.ReplaceAll(written, `\`, "/"))
	// A leading backslash means the top of the delivery, not of the disk.
	isAbsolute := filepath.IsAbs(given) && (written[0] != '\\' || filepath.VolumeName(given) != "")
	var missing []string
	for _, root := range roots.named {
		path := filepath.Clean(given)
		if !isAbsolute {
			path = filepath.Join(root, given)
		}
		if !within(roots.named, path) && !within(roots.real, path) {
			continue
		}
		if path, info, err := r.follow(path); !errors.Is(err, fs.ErrNotExist) {
			return path, info, err
		}
		missing = append(missing, path)
	}
	for _, path := range missing {
		if path, err := r.source.spellings.respell(roots.named, path); err == nil {
			if path, info, err := r.follow(path); !errors.Is(err, fs.ErrNotExist) {
				return path, info, err
			}
		} else if !errors.Is(err, fs.ErrNotExist) {
			return "", nil, err
		}
	}
	switch {
	case len(missing) == 0:
		return "", nil, roots.outside(fmt.Sprintf("the file %#.300q", written))
	case !utf8.ValidString(written):
		return "", nil, fmt.Errorf("the path %.300q %w", written, errNotUTF8)
	}
	return "", nil, fmt.Errorf("missing file %#.300q, looked for in %s: check its spelling, or name the folder that paths start from with --root", written, strings.Join(roots.named, " and "))
}

// follow resolves the links in path, and refuses any that lead outside the
// roots. Neighbouring files share a folder, so most cost one system call.
func (r *reader) follow(path string) (string, fs.FileInfo, error) {
	folder, name := filepath.Split(path)
	if folder != r.folder {
		resolved, err := filepath.EvalSymlinks(folder)
		if err != nil {
			return "", nil, err
		}
		r.folder, r.realFolder = folder, resolved
	}
	target := filepath.Join(r.realFolder, name)
	info, err := os.Lstat(target)
	if err == nil && info.Mode()&fs.ModeSymlink != 0 {
		if target, err = filepath.EvalSymlinks(target); err == nil {
			info, err = os.Lstat(target)
		}
	}
	if err == nil && !within(r.source.roots.real, target) {
		err = r.source.roots.outside(fmt.Sprintf("%q leads by a link to %q, which", path, target))
	}
	return target, info, err
}
