package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

const inputScheme = "s3://"

// An Input is an object or a prefix in a user's own bucket. Unlike a Store it is only read, its keys may be
// anything, and it finds its endpoint and credentials as the user's other tools do.
type Input struct {
	*bucket
	key string
	// patience is how long one request may go on failing.
	patience time.Duration
}

// An Object is one version of one of an Input's.
type Object struct {
	// Name is the rest of its key after the prefix and a slash. It is empty if the Input is this object.
	Name      string
	Size      int64
	key, etag string
}

// IsInput reports whether a path is for OpenInput.
func IsInput(path string) bool { return strings.HasPrefix(path, inputScheme) }

// InputName is a location without its options.
func InputName(location string) string {
	name, _, _ := strings.Cut(location, "?")
	return name
}

// OpenInput takes s3://bucket/key with the options of Open. The key is as it is written, as in the AWS command.
// The instance's role is asked for only if the options say so.
func OpenInput(location string, patience time.Duration) (*Input, error) {
	path, options, _ := strings.Cut(strings.TrimPrefix(location, inputScheme), "?")
	name, key, _ := strings.Cut(path, "/")
	if strings.ContainsAny(name, ":@") {
		return nil, errors.New("an s3:// URL starts with the bucket's name: give the host in AWS_ENDPOINT_URL, and credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	query, err := url.ParseQuery(options)
	if err != nil {
		return nil, fmt.Errorf("the URL's options: %w", err)
	}
	keys, named := &profileKeys{files: usersFiles()}, fmt.Sprintf("the AWS profile %q", profileName())
	usual, err := keys.profile()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", named, err)
	}
	for option, value := range map[string]string{"endpoint": usual.endpoint, "region": usual.region} {
		if value != "" && !query.Has(option) {
			query.Set(option, value)
		}
	}
	b, err := openBucket(&url.URL{Host: name, RawQuery: query.Encode()}, usual.caBundle, func(asked string) (*source, error) {
		switch {
		case asked != "" || os.Getenv("AWS_ACCESS_KEY_ID") != "":
			return chooseSource(asked)
		case usual.keys == nil: // Requests are then anonymous.
			return environmentSource(), nil
		}
		profile := &source{Provider: keys, name: named}
		_, err := profile.RetrieveWithCredContext(nil)
		return profile, err
	})
	return &Input{b, key, patience}, err
}

// CheckStillEmpty is for objects that were listed as empty, which no Copy reads.
func (in *Input) CheckStillEmpty(ctx context.Context, object Object) error {
	return in.patiently(ctx, func() error {
		info, err := in.core.StatObject(ctx, in.name, object.key, minio.StatObjectOptions{})
		if err == nil && info.Size != 0 {
			err = errChanged
		}
		return in.explain(object.key, err)
	})
}

// Copy writes a range of an object at the same offset of w. It fails if the object is no longer the one that was listed.
// An answer that breaks off further on than any before it has moved, so the patience starts again.
func (in *Input) Copy(ctx context.Context, w io.WriterAt, object Object, offset, length int64) (err error) {
	rest := &span{next: offset, furthest: offset, end: offset + length}
	for hasMoved := true; hasMoved; {
		before := rest.furthest
		err = in.patiently(ctx, func() error {
			// A proxy may pack the answer for a client that accepts gzip. A store may unpack a packed object for one that does not.
			err := in.copy(ctx, w, object, rest, "identity")
			if errors.Is(err, errOtherBytes) || errors.Is(err, errChanged) {
				err = in.copy(ctx, w, object, rest, "gzip")
			}
			if hasMoved = errors.Is(err, errBrokenOff) && rest.furthest > before; hasMoved {
				return nil
			}
			return in.explain(object.key, err)
		})
	}
	return err
}

// A span is what is left of a range. furthest is as far as any answer has come, even one whose bytes could not be kept.
type span struct{ next, furthest, end int64 }

var (
	errChanged    = errors.New("it changed while it was being read; run the command again once nothing is writing to it")
	errBrokenOff  = errors.New("the answer broke off")
	errOtherBytes = errors.New("the store sent other bytes than were asked for, as one does that unpacks objects or ignores ranges: copy the input to a disk, and pass that")
)

func (in *Input) copy(ctx context.Context, w io.WriterAt, object Object, rest *span, encoding string) error {
	offset, length := rest.next, rest.end-rest.next
	var options minio.GetObjectOptions
	_ = options.SetMatchETag(object.etag) // It refuses only an empty one, from a store that has none.
	options.Set("Accept-Encoding", encoding)
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return err
	}
	body, info, header, err := in.core.GetObject(ctx, in.name, object.key, options)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }() // It was only read.
	bare := func(etag string) string { return strings.Trim(strings.TrimPrefix(etag, "W/"), `"`) }
	sent := cmp.Or(header.Get("Content-Range"), fmt.Sprintf("bytes 0-%d/%d", info.Size-1, info.Size))
	if object.etag != "" && bare(info.ETag) != bare(object.etag) { // A gateway may have dropped the condition.
		return errChanged
	} else if asked := fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, object.Size); sent != asked || info.Size >= 0 && info.Size != length {
		return errOtherBytes
	}
	if copied, err := io.CopyN(io.NewOffsetWriter(w, offset), body, length); err != nil {
		if rest.furthest = max(rest.furthest, offset+copied); info.Size == length { // Otherwise only its end would show that these are the bytes.
			rest.next += copied
		}
		return fmt.Errorf("%w: %w", errBrokenOff, err)
	}
	if more, _ := io.CopyN(io.Discard, body, 1); more > 0 { // An answer need not say its length.
		return errOtherBytes
	}
	return nil
}

func (in *Input) explain(key string, err error) error {
	if err == nil {
		return nil
	}
	advice := ""
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.Region != "" && in.region != "" && refusal.Region != in.region:
		advice = " Set AWS_REGION to " + refusal.Region
	case refusal.Code == minio.PreconditionFailed, refusal.Code == minio.NoSuchKey:
		err = errChanged
	case refusal.StatusCode == http.StatusForbidden, refusal.Code == "ExpiredToken":
		advice = " Check " + in.source + ", or add ?credentials=" + instanceRole + " to use this host's role"
	}
	return fmt.Errorf("%s%s/%s: %w%s", inputScheme, in.name, key, err, advice)
}
