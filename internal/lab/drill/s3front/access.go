package s3front

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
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
	// SlowDown, if set, picks the keys whose reads are throttled.
	SlowDown func(accessKey, key string) bool
}

// Enforce replaces the rules.
func (s *Store) Enforce(rules Rules) { s.rules.Store(&rules) }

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
		case !account.Policy.allows(action, key, r.URL.Query().Get("prefix")):
			return errDenied
		case r.Header.Get("If-Match") != "" && !account.Policy.allows("s3:GetObject", key, ""):
			return errDenied
		case action == "s3:GetObject" && !s.has(key) && !account.Policy.allows("s3:ListBucket", "", ""):
			return errDenied
		}
	}
	switch {
	case rules.ObjectLock && r.Method == http.MethodPut && r.Header.Get("Content-MD5") == "":
		return errNoChecksum
	case rules.SlowDown != nil && action == "s3:GetObject" && rules.SlowDown(accessKey, key):
		return errSlowDown
	case rules.ObjectLock:
		w.Header().Set("X-Amz-Version-Id", "1")
	}
	return nil
}

func actionOf(r *http.Request, key string) string {
	switch query := r.URL.Query(); {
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

func (p Policy) allows(action, key, prefix string) bool {
	resource := strings.TrimSuffix("arn:aws:s3:::"+bucket+"/"+key, "/")
	for _, s := range p.Statement {
		prefixes := s.Condition.StringLike.Prefix
		if s.Effect == "Allow" && like(s.Action, action) && like(s.Resource, resource) && (prefixes == nil || like(prefixes, prefix)) {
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

func (s *Store) has(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, exists := s.objects[key]
	return exists
}

var (
	errRegion     = newRefusal(http.StatusMovedPermanently, "PermanentRedirect")
	errAccessKey  = newRefusal(http.StatusForbidden, "InvalidAccessKeyId")
	errExpired    = newRefusal(http.StatusBadRequest, "ExpiredToken")
	errDenied     = newRefusal(http.StatusForbidden, "AccessDenied")
	errNoChecksum = newRefusal(http.StatusBadRequest, "InvalidRequest")
	errSlowDown   = newRefusal(http.StatusServiceUnavailable, "SlowDown")
)
