package blob

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"slices"
)

// maxDocument is far more than a page of a listing, with its 1,000 names.
const maxDocument = 16 << 20

// A doubter turns an answer that says 200 and proves nothing into a 500. S3 can fail a request after it has sent
// the status, and the library would take that for a write that was stored, or for a listing of nothing.
type doubter struct{ next http.RoundTripper }

func (d doubter) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := d.next.RoundTrip(r)
	if err != nil || answer.StatusCode/100 != 2 {
		return answer, err
	}
	roots, tagged := rootsFor(r), answer.Header.Get("ETag") != ""
	if roots == nil && tagged && (r.Method == http.MethodGet || r.Method == http.MethodHead) {
		return answer, nil // The body is a blob, which may hold anything.
	}
	body, err := readAndClose(answer.Body)
	if err != nil {
		return nil, err
	}
	var document struct{ XMLName xml.Name }
	whole := xml.Unmarshal(body, &document) == nil
	switch root := document.XMLName.Local; {
	case root == "Error" && whole:
		answer.StatusCode = http.StatusInternalServerError
	case root == "Error":
		body = disbelieve(answer, "with a part of an error")
	case roots != nil && (!whole || !slices.Contains(roots, root)):
		body = disbelieve(answer, "without a whole "+roots[0])
	case roots == nil && !tagged && r.Method != http.MethodDelete:
		body = disbelieve(answer, "without an ETag")
	}
	answer.Body, answer.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return answer, nil
}

// rootsFor gives the root elements that a request's answer may have, or nil if that is no document.
func rootsFor(r *http.Request) []string {
	switch query, get := r.URL.Query(), r.Method == http.MethodGet; {
	case query.Has("list-type"):
		return []string{"ListBucketResult"}
	case query.Has("versions"):
		return []string{"ListVersionsResult"}
	case query.Has("versioning"):
		return []string{"VersioningConfiguration"}
	case query.Has("location"):
		return []string{"LocationConstraint", "CreateBucketConfiguration"} // The second is SeaweedFS's.
	case query.Has("uploads") && get:
		return []string{"ListMultipartUploadsResult"}
	case query.Has("uploads"):
		return []string{"InitiateMultipartUploadResult"}
	case r.Method == http.MethodPost:
		return []string{"CompleteMultipartUploadResult"}
	}
	return nil
}

// disbelieve makes an answer a failure, and returns its new body.
func disbelieve(answer *http.Response, how string) []byte {
	body := fmt.Appendf(nil, "<Error><Code>InternalError</Code><Message>it said %d %s</Message></Error>", answer.StatusCode, how)
	answer.StatusCode = http.StatusInternalServerError
	return body
}
