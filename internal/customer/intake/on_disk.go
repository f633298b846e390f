package intake

import "path/filepath"

// A File is where an input lay when it was read.
type File struct {
	Path string `json:"path"`
	Size int64  `json:"size"`
	// Object is the location of an input in a bucket, which has no Path.
	Object string `json:"object,omitempty"`
}

// File is zero unless the input is one named file of this machine, or in a bucket.
func (in *Input) File() File {
	from := in.source.origin
	if from.bucket != nil {
		return File{Object: from.path}
	}
	path, err := filepath.Abs(from.path)
	if err != nil || from.stream != nil || from.info == nil || !from.info.Mode().IsRegular() {
		return File{}
	}
	return File{Path: path, Size: from.info.Size()}
}
