package s3front

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A Policy is as much of an IAM policy as the documented ones use.
type Policy struct {
	Version   string
	Statement []struct {
		Effect           string
		Action, Resource []string
		Condition        struct {
			StringLike struct {
				Prefix []string `json:"s3:prefix"`
			}
			Null struct {
				IfNoneMatch string `json:"s3:if-none-match"`
			}
		}
	}
}

// An Account is what an access key may do.
type Account struct {
	Policy  Policy
	Expired bool
}

// Rules are the ways in which Amazon refuses a request, after its API reference. The zero value refuses none.
type Rules struct {
	// Accounts, unless nil, are the only access keys that are known.
	Accounts map[string]Account
	// ObjectLock demands a checksum with each upload, and gives objects versions. Their retention is over at once.
	ObjectLock bool
	// Retention, with ObjectLock, lets no version be deleted.
	Retention bool
	// Full refuses the writes of more than this many bytes, unless it is zero.
	Full int64
	// BareETags matches no quoted If-Match, as users report of Ceph's gateway.
	BareETags bool
	// OneWriteASecond throttles the writes to each key, as R2 does.
	OneWriteASecond bool
	// SlowDown, if set, picks the keys whose reads are throttled.
	SlowDown func(accessKey, key string) bool
}

// Enforce replaces the rules.
func (s *Store) Enforce(rules Rules) {
	if rules.ObjectLock {
		s.everVersioned.Store(true)
	}
	s.rules.Store(&rules)
}

var signature = regexp.MustCompile(`Credential=([^/]*)/\d+/([^/]*)/`)

// screen returns the refusal that a request has earned, if any.
func (s *Store) screen(w http.ResponseWriter, r *http.Request, key string) error {
	rules, accessKey := s.rules.Load(), ""
	if signed := signature.FindStringSubmatch(r.Header.Get("Authorization")); signed != nil {
		if accessKey = signed[1]; signed[2] != region {
			w.Header().Set("X-Amz-Bucket-Region", region)
			return errRegion
		}
	}
	action := actionOf(r, key)
	if rules.Accounts != nil {
		switch account, known := rules.Accounts[accessKey]; {
		case !known && accessKey != "":
			return errAccessKey
		case account.Expired:
			return errExpired
		case !account.Policy.allows(action, key, r):
			return errDenied
		case r.Header.Get("If-Match") != "" && !account.Policy.allows("s3:GetObject", key, r):
			return errDenied
		case action == "s3:GetObject" && s.find(key).name == "" && !account.Policy.allows("s3:ListBucket", "", r):
			return errDenied
		}
	}
	switch {
	case rules.ObjectLock && r.Method == http.MethodPut && r.Header.Get("Content-MD5") == "":
		return errNoChecksum
	case rules.SlowDown != nil && action == "s3:GetObject" && rules.SlowDown(accessKey, key):
		return errSlowDown
	case rules.Retention && action == "s3:DeleteObjectVersion":
		return errDenied
	case rules.Full > 0 && r.Method == http.MethodPut && r.ContentLength > rules.Full:
		return errFull
	case rules.BareETags && strings.HasPrefix(r.Header.Get("If-Match"), `"`):
		return errCondition
	case rules.OneWriteASecond && r.Method == http.MethodPut && time.Since(s.find(key).written) < time.Second:
		return errTooMany
	}
	return nil
}

func actionOf(r *http.Request, key string) string {
	switch query := r.URL.Query(); {
	case key == "" && query.Has("versions"):
		return "s3:ListBucketVersions"
	case key == "" && query.Has("versioning"):
		return "s3:GetBucketVersioning"
	case key == "" && query.Has("uploads"):
		return "s3:ListBucketMultipartUploads"
	case key == "":
		return "s3:ListBucket"
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		return "s3:GetObject"
	case r.Method != http.MethodDelete:
		return "s3:PutObject"
	case query.Has("uploadId"):
		return "s3:AbortMultipartUpload"
	case query.Has("versionId"):
		return "s3:DeleteObjectVersion"
	}
	return "s3:DeleteObject"
}

func (p Policy) allows(action, key string, r *http.Request) bool {
	resource := strings.TrimSuffix("arn:aws:s3:::"+bucket+"/"+key, "/")
	for _, s := range p.Statement {
		prefixes := s.Condition.StringLike.Prefix
		if s.Condition.Null.IfNoneMatch == "false" && r.Header.Get("If-None-Match") == "" {
			continue
		}
		if s.Effect == "Allow" && like(s.Action, action) && like(s.Resource, resource) && (prefixes == nil || like(prefixes, r.URL.Query().Get("prefix"))) {
			return true
		}
	}
	return false
}

func like(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		return regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*") + "$").MatchString(text)
	})
}

func (s *Store) find(key string) object {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.objects[key]
}

var (
	errRegion     = newRefusal(http.StatusMovedPermanently, "PermanentRedirect")
	errAccessKey  = newRefusal(http.StatusForbidden, "InvalidAccessKeyId")
	errExpired    = newRefusal(http.StatusBadRequest, "ExpiredToken")
	errDenied     = newRefusal(http.StatusForbidden, "AccessDenied")
	errNoChecksum = newRefusal(http.StatusBadRequest, "InvalidRequest")
	errTooMany    = newRefusal(http.StatusTooManyRequests, "TooManyRequests")
	errFull       = newRefusal(http.StatusInsufficientStorage, "StorageFull")
	errSlowDown   = newRefusal(http.StatusServiceUnavailable, "SlowDown")
)
