package intake

import "path/filepath"

// A File is where an input lay when it was read.
type File struct {
	Path string `json:"path"`
	Size int64  `json:"size"`
}

// File is zero unless the input is one named file of this machine.
func (in *Input) File() File {
	from := in.source.origin
	path, err := filepath.Abs(from.path)
	if err != nil || from.stream != nil || from.info == nil || !from.info.Mode().IsRegular() {
		return File{}
	}
	return File{path, from.info.Size()}
}
