package blob

import (
	"errors"
	"net/http"
	"syscall"

	"github.com/minio/minio-go/v7"
)

// IsFull reports whether a write failed because the store has no room.
func IsFull(err error) bool {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || refusal.StatusCode == http.StatusInsufficientStorage
}
