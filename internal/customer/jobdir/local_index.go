package jobdir

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// LocalResults tells where each group's lie, oldest first. All of them together may not fit in memory.
type LocalResults map[uint32][]SavedResult

// A SavedResult is the place of a LocalResult in a file that was found whole. No such file is ever changed.
type SavedResult struct {
	path   string
	start  int64
	length int
}

// Read returns the result.
func (s SavedResult) Read() (result LocalResult, _ error) {
	file, err := os.Open(s.path)
	if err != nil {
		return result, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	data := make([]byte, s.length)
	if _, err := file.ReadAt(data, s.start); err != nil {
		return result, err
	} else if json.Unmarshal(data, &result) != nil {
		return result, damagedFile(s.path)
	}
	return result, nil
}

// LocalResults finds all that this machine has computed for the job.
func (j Local) LocalResults() (LocalResults, error) {
	files, err := j.LocalFiles()
	if err != nil {
		return nil, err
	}
	all := LocalResults{}
	for _, name := range files {
		if err := all.addFile(j.Path(LocalDir, name)); err != nil {
			return nil, fmt.Errorf("%w, or remove that file and finish the job again", err)
		}
	}
	return all, nil
}

// addFile reads a list that SaveValue wrote.
func (l LocalResults) addFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	info, err := file.Stat()
	if err != nil {
		return err
	} else if info.Size() < crc32.Size {
		return damagedFile(path)
	}
	end, sum, saved := info.Size()-crc32.Size, crc32.NewIEEE(), uint32(0)
	if _, err = io.CopyN(sum, file, end); err == nil {
		err = binary.Read(file, binary.BigEndian, &saved)
	}
	if err == nil && (sum.Sum32() != saved || l.addList(path, jsontext.NewDecoder(io.NewSectionReader(file, 0, end), anyJSON)) != nil) {
		return damagedFile(path)
	}
	return err
}

// anyJSON takes all that a module may have printed as a field.
var anyJSON = jsonv2.JoinOptions(jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))

func (l LocalResults) addList(path string, list *jsontext.Decoder) error {
	_, err := list.ReadToken()
	for err == nil && list.PeekKind() != ']' {
		var result struct {
			Group uint32 `json:"group"`
		}
		var text jsontext.Value
		if text, err = list.ReadValue(); err == nil {
			err = jsonv2.Unmarshal(text, &result, anyJSON)
			l[result.Group] = append(l[result.Group], SavedResult{path, list.InputOffset() - int64(len(text)), len(text)})
		}
	}
	return err
}
