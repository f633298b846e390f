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
	"slices"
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
	profile, err := profileFiles{config: usersFiles().config}.load()
	if err != nil && !errors.Is(err, errNoProfile) {
		return nil, err
	}
	for option, usual := range map[string]string{
		"endpoint": cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), profile.get("s3.endpoint_url"), profile.get("endpoint_url")),
		"region":   cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), profile.get("region")),
	} {
		if usual != "" && !query.Has(option) {
			query.Set(option, usual)
		}
	}
	b, err := openBucket(&url.URL{Host: name, RawQuery: query.Encode()}, usersSource)
	return &Input{b, key, patience}, err
}

// usersSource adds the user's AWS profile to a server's sources. With no credentials anywhere, requests are anonymous.
func usersSource(asked string) (*source, error) {
	if asked != "" || os.Getenv("AWS_ACCESS_KEY_ID") != "" {
		return chooseSource(asked)
	}
	profile := &source{Provider: &profileKeys{files: usersFiles()}, name: fmt.Sprintf("the AWS profile %q", profileName())}
	_, err := profile.RetrieveWithCredContext(nil)
	if os.Getenv("AWS_PROFILE") == "" && errors.Is(err, errNoProfile) {
		return environmentSource(), nil
	}
	return profile, err
}

// List returns the object with the Input's key, or else all that lie under it as in a folder.
func (in *Input) List(ctx context.Context) (objects []Object, err error) {
	err = in.patiently(ctx, func() (err error) {
		objects, err = in.list(ctx)
		return err
	})
	// Some tools mark a folder with an empty object of the same name.
	isFolder := map[string]bool{}
	for _, object := range objects {
		for end := range len(object.Name) {
			if object.Name[end] == '/' {
				isFolder[object.Name[:end]] = true
			}
		}
	}
	return slices.DeleteFunc(objects, func(o Object) bool { return o.Size == 0 && isFolder[o.Name] }), err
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

func (in *Input) list(ctx context.Context) (objects []Object, _ error) {
	prefix, absence := in.key, errors.New("there is nothing to read, as an object or as a folder: check the key, which takes no wildcard")
	if prefix != "" && !strings.HasSuffix(prefix, "/") {
		// Some stores show a folder as an empty object. A refusal here has no body, so the listing tells its cause.
		info, err := in.core.StatObject(ctx, in.name, in.key, minio.StatObjectOptions{})
		if err == nil && info.Size > 0 {
			return []Object{{Size: info.Size, key: in.key, etag: info.ETag}}, nil
		} else if status := minio.ToErrorResponse(err).StatusCode; err != nil && (status/100 != 4 || mayPass(err)) {
			return nil, in.explain(in.key, err)
		} else if err != nil && status != http.StatusNotFound {
			absence = err
		}
		prefix += "/"
	}
	for info := range in.core.ListObjectsIter(ctx, in.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if info.Err != nil {
			return nil, in.explain(in.key, info.Err)
		} else if !strings.HasSuffix(info.Key, "/") { // Consoles mark a folder so.
			objects = append(objects, Object{strings.TrimPrefix(info.Key, prefix), info.Size, info.Key, info.ETag})
		}
	}
	if len(objects) == 0 && ctx.Err() == nil {
		return nil, in.explain(in.key, absence)
	}
	return objects, ctx.Err() // The library ends a cancelled listing as if it were complete.
}

// Copy writes a range of an object at the same offset of w. It fails if the object is no longer the one that was listed.
func (in *Input) Copy(ctx context.Context, w io.WriterAt, object Object, offset, length int64) error {
	return in.patiently(ctx, func() error { return in.explain(object.key, in.copy(ctx, w, object, offset, length)) })
}

var (
	errChanged   = errors.New("it changed while it was being read; run the command again once nothing is writing to it")
	errBrokenOff = errors.New("the answer broke off")
)

func (in *Input) copy(ctx context.Context, w io.WriterAt, object Object, offset, length int64) error {
	var options minio.GetObjectOptions
	_ = options.SetMatchETag(object.etag)  // It refuses only an empty one, from a store that has none.
	options.Set("Accept-Encoding", "gzip") // Some stores would otherwise unpack an object, and still list its packed size.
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
		return fmt.Errorf("the store was asked for %s and sent others, as one does that unpacks objects or ignores ranges: copy the input to a disk, and pass that", asked)
	}
	if _, err := io.CopyN(io.NewOffsetWriter(w, offset), body, length); err != nil {
		return fmt.Errorf("%w: %w", errBrokenOff, err)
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
