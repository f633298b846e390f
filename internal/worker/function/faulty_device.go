package function

import "errors"

// ErrFaultyDevice ends a context whose GPU has proved faulty. Whatever was computed under it, and is not yet kept, is in doubt.
var ErrFaultyDevice = errors.New("the GPU is faulty")
