package blob

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"capline/internal/base/sleep"
)

// ErrAway is for a store that failed for longer than its reader's patience, in a way that may pass.
var ErrAway = errors.New("the store is failing or out of reach, and it is safe to try again")

const firstPause, longestPause = 100 * time.Millisecond, 2 * time.Second

func (in *Input) patiently(ctx context.Context, request func() error) error {
	return Patiently(ctx, in.patience, request)
}

// Patiently repeats a request while its fault may pass.
func Patiently(ctx context.Context, patience time.Duration, request func() error) error {
	var failingSince time.Time
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		switch err := request(); {
		case err == nil, ctx.Err() != nil, !mayPass(err):
			return err
		case failingSince.IsZero():
			failingSince = time.Now()
		case time.Since(failingSince) >= patience:
			return fmt.Errorf("%w; %w", err, ErrAway)
		}
		if !sleep.For(ctx, pause/2+rand.N(pause)) { // Ranges that were throttled together must not come back together.
			return ctx.Err()
		}
	}
}

func mayPass(err error) bool {
	if refusal, ok := errors.AsType[minio.ErrorResponse](err); ok {
		return refusal.StatusCode >= http.StatusInternalServerError || refusal.StatusCode == http.StatusTooManyRequests ||
			refusal.StatusCode == http.StatusRequestTimeout || refusal.Code == "RequestTimeout"
	}
	isOwnFault := errors.As(err, new(*fs.PathError)) || errors.As(err, new(*tls.CertificateVerificationError))
	return !isOwnFault && (errors.As(err, new(net.Error)) || errors.Is(err, errBrokenOff) || errors.Is(err, io.ErrUnexpectedEOF))
}
