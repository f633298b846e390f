package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

const inputScheme = "s3://"

// An Input is an object or a prefix in a user's own bucket. Unlike a Store it is only read, its keys may be
// anything, and it finds its endpoint and credentials as the user's other tools do.
type Input struct {
	*bucket
	key string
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
func OpenInput(location string) (*Input, error) {
	path, options, _ := strings.Cut(strings.TrimPrefix(location, inputScheme), "?")
	name, key, _ := strings.Cut(path, "/")
	if strings.ContainsAny(name, ":@") {
		return nil, errors.New("an s3:// URL starts with the bucket's name: give the host in AWS_ENDPOINT_URL, and credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	query, err := url.ParseQuery(options)
	if err != nil {
		return nil, fmt.Errorf("the URL's options: %w", err)
	}
	profile, err := usersProfile()
	if err != nil {
		return nil, err
	}
	for option, usual := range map[string]string{
		"endpoint": cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), profile.Key("endpoint_url").String()),
		"region":   cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), profile.Key("region").String()),
	} {
		if usual != "" && !query.Has(option) {
			query.Set(option, usual)
		}
	}
	b, err := openBucket(&url.URL{Host: name, RawQuery: query.Encode()}, usersSource)
	return &Input{b, key}, err
}

// usersProfile is empty if there is no such file or profile.
func usersProfile() (*ini.Section, error) {
	home, _ := os.UserHomeDir() // With none there is no file.
	path := cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(cmp.Or(home, "/"), ".aws", "config"))
	config, err := ini.LooseLoad(path)
	if err != nil { // The parser's own error repeats a line, which may hold a secret.
		return nil, fmt.Errorf("%s cannot be read as an AWS config file", path)
	}
	if name := cmp.Or(os.Getenv("AWS_PROFILE"), "default"); name != "default" {
		return config.Section("profile " + name), nil
	}
	return config.Section("default"), nil
}

// usersSource adds the user's AWS profile to a server's sources. With no credentials anywhere, requests are anonymous.
func usersSource(asked string) (*source, error) {
	if asked != "" || os.Getenv("AWS_ACCESS_KEY_ID") != "" {
		return chooseSource(asked)
	}
	named := os.Getenv("AWS_PROFILE")
	profile := &source{Provider: new(credentials.FileAWSCredentials), name: fmt.Sprintf("the AWS profile %q", cmp.Or(named, "default"))}
	_, err := profile.RetrieveWithCredContext(nil)
	if named == "" && errors.Is(err, fs.ErrNotExist) {
		return environmentSource(), nil
	}
	return profile, err
}

// List returns the object with the Input's key, or else all that lie under it as in a folder.
func (in *Input) List(ctx context.Context) (objects []Object, _ error) {
	prefix, absence := in.key, errors.New("there is nothing to read, as an object or as a folder: check the key, which takes no wildcard")
	if prefix != "" && !strings.HasSuffix(prefix, "/") {
		// Some stores show a folder as an empty object. A refusal here has no body, so the listing tells its cause.
		info, err := in.core.StatObject(ctx, in.name, in.key, minio.StatObjectOptions{})
		if err == nil && info.Size > 0 {
			return []Object{{Size: info.Size, key: in.key, etag: info.ETag}}, nil
		} else if status := minio.ToErrorResponse(err).StatusCode; err != nil && status/100 != 4 {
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
	var options minio.GetObjectOptions
	_ = options.SetMatchETag(object.etag) // It refuses only an empty one, from a store that has none.
	err := options.SetRange(offset, offset+length-1)
	if err != nil {
		return err
	}
	for range attempts { // The library repeats a request, but not an answer that breaks off.
		var body io.ReadCloser
		if body, _, _, err = in.core.GetObject(ctx, in.name, object.key, options); err != nil {
			break
		}
		_, err = io.CopyN(io.NewOffsetWriter(w, offset), body, length)
		if _ = body.Close(); err == nil {
			return nil
		}
	}
	return in.explain(object.key, err)
}

func (in *Input) explain(key string, err error) error {
	advice := ""
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.Region != "" && in.region != "" && refusal.Region != in.region:
		advice = " Set AWS_REGION to " + refusal.Region
	case refusal.Code == minio.PreconditionFailed, refusal.Code == minio.NoSuchKey:
		err = errors.New("it changed while it was being read; run the command again once nothing is writing to it")
	case refusal.StatusCode == http.StatusForbidden, refusal.Code == "ExpiredToken":
		advice = " Check " + in.source + ", or add ?credentials=" + instanceRole + " to use this host's role"
	}
	return fmt.Errorf("%s%s/%s: %w%s", inputScheme, in.name, key, err, advice)
}
