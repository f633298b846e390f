package blob

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/base/must"
)

// Whatever a mistake aims at a cloud's address goes to a closed port of this host. Go uses no proxy for loopback.
func init() {
	for name, value := range map[string]string{"HTTP_PROXY": "http://127.0.0.1:1", "HTTPS_PROXY": "http://127.0.0.1:1", "NO_PROXY": "localhost"} {
		must.Get(0, os.Setenv(name, value))
	}
}

// useProfile leaves nothing of the environment that could lead Amazon's library to a real address.
func useProfile(t *testing.T, config, keys string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	for variable, content := range map[string]string{"AWS_CONFIG_FILE": config, "AWS_SHARED_CREDENTIALS_FILE": keys} {
		path := filepath.Join(t.TempDir(), "file")
		must.Get(0, os.WriteFile(path, []byte(content), 0o600))
		t.Setenv(variable, path)
	}
}

const someKeys = "aws_access_key_id = a\naws_secret_access_key = s\n"

func TestAKeyInAFileIsReadWholeHoweverItIsLaidOut(t *testing.T) {
	const secret = "made#up;secret"
	scratch := t.TempDir()
	for _, file := range []string{
		"\ufeff[default]\r\naws_access_key_id = a\r\naws_secret_access_key = " + secret + "\r\nretry_mode = legacy\r\n",
		"[default]\n  cli_pager =\n  aws_access_key_id = a\n  aws_secret_access_key = " + secret + "\t# until May\n",
		"[other]\nthe rest of a token\n[default]\naws_access_key_id = a\naws_secret_access_key = " + secret,
	} {
		useProfile(t, "", file)
		t.Setenv("TMPDIR", scratch)
		input := must.Get(OpenInput("s3://bkt/key?endpoint=http://127.0.0.1:1", 0))
		if keys, err := input.core.GetCreds(); err != nil || keys.SecretAccessKey != secret {
			t.Errorf("%q gives a user the secret %q: %v", file, keys.SecretAccessKey, err)
		}
		if keys, err := must.Get(chooseSource("")).RetrieveWithCredContext(nil); err != nil || keys.SecretAccessKey != secret {
			t.Errorf("%q gives a server the secret %q: %v", file, keys.SecretAccessKey, err)
		}
	}
	if left := must.Get(os.ReadDir(scratch)); len(left) > 0 {
		t.Errorf("copies of keys are left: %v", left)
	}
}

// Opening an input with such keys makes no request.
func TestTheEndpointIsThatOfAmazonsTools(t *testing.T) {
	const wrong, right = "endpoint_url = http://127.0.0.1:1\n", "endpoint_url = http://127.0.0.1:2\n"
	for name, c := range map[string]struct{ config, keys, variable, value, refusal string }{
		"services":           {config: "[default]\nretry_mode = legacy\nservices = own\n" + wrong + "[services own]\ns3 =\n  " + right},
		"beside the keys":    {config: "[default]\n" + wrong, keys: "[default]\n" + someKeys + right},
		"another's keys":     {config: "[default]\n" + right, keys: "[other]\n" + someKeys + wrong},
		"a marked file":      {config: "\ufeff[default]\n" + right},
		"default profile":    {config: "[default]\n" + wrong + "[profile own]\n" + right, variable: "AWS_DEFAULT_PROFILE", value: "own"},
		"the environment":    {config: "[default]\nservices = own\n[services own]\ns3 =\n  " + wrong, variable: "AWS_ENDPOINT_URL", value: "http://127.0.0.1:2"},
		"no such profile":    {config: "[default]\n" + wrong, variable: "AWS_DEFAULT_PROFILE", value: "own", refusal: `"own": there is no such profile`},
		"services with keys": {config: "[default]\n[services own]\ns3 =\n  " + right, keys: "[default]\nservices = own\n", refusal: "move its setting services"},
		"UTF-16":             {config: "\xff\xfe[\x00", refusal: "UTF-16"},
		"a role's source":    {config: "[default]\nrole_arn = r\nsource_profile = elsewhere\n", refusal: "elsewhere"},
	} {
		t.Run(name, func(t *testing.T) {
			useProfile(t, c.config, c.keys)
			if c.variable != "" {
				t.Setenv(c.variable, c.value)
			}
			input, err := OpenInput("s3://bkt/key", 0)
			if c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal)) || c.refusal == "" && err != nil {
				t.Fatalf("the error is %v", err)
			} else if err == nil && input.core.EndpointURL().Host != "127.0.0.1:2" {
				t.Errorf("requests would go to %s", input.core.EndpointURL())
			}
		})
	}
	useProfile(t, "[default]\nignore_configured_endpoint_urls = true\n"+wrong, "")
	if p := must.Get((&profileKeys{files: usersFiles()}).profile()); p.endpoint != "" {
		t.Errorf("a profile that ignores endpoints has %s", p.endpoint)
	}
}

func TestAProfilesRoleIsAssumedAtItsOwnEndpoint(t *testing.T) {
	sts := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprintf(w, `<Response><%sResult><Credentials><AccessKeyId>of-%s</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken>
			<Expiration>2099-01-01T00:00:00Z</Expiration></Credentials></%[1]sResult></Response>`, r.FormValue("Action"), r.FormValue("RoleArn"))
	}))
	defer sts.Close()
	token := filepath.Join(t.TempDir(), "token")
	must.Get(0, os.WriteFile(token, []byte("made-up"), 0o600))
	for _, source := range []string{"source_profile = own\n", "web_identity_token_file = " + token + "\n"} {
		for setting, variable := range map[string]string{"": sts.URL, "endpoint_url = " + sts.URL: ""} {
			useProfile(t, "[default]\nrole_arn = reader\n"+source+setting, "[own]\n"+someKeys)
			t.Setenv("AWS_ENDPOINT_URL", variable)
			if keys, err := must.Get(OpenInput("s3://bkt/key", 0)).core.GetCreds(); err != nil || keys.AccessKeyID != "of-reader" {
				t.Errorf("with %s the key is %q: %v", source+setting, keys.AccessKeyID, err)
			}
		}
	}
}

func TestTheHostsRoleIsNotTakenUnasked(t *testing.T) {
	metadata := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("%s was asked for", r.URL) }))
	defer metadata.Close()
	for _, container := range []string{"", metadata.URL} {
		useProfile(t, "[default]\ndefaults_mode = auto\n", "[default]\nregion = here\n")
		for name, value := range map[string]string{
			"AWS_EC2_METADATA_SERVICE_ENDPOINT": metadata.URL, "AWS_EC2_METADATA_DISABLED": "", "AWS_CONTAINER_CREDENTIALS_FULL_URI": container, "AWS_ENDPOINT_URL": metadata.URL,
		} {
			t.Setenv(name, value)
		}
		if keys, err := must.Get(OpenInput("s3://bkt/key", 0)).core.GetCreds(); err != nil || !keys.SignerType.IsAnonymous() {
			t.Errorf("a user's requests are not anonymous: %v", err)
		}
		if _, err := must.Get(chooseSource("")).RetrieveWithCredContext(nil); err == nil {
			t.Error("a server's file with no keys was taken")
		}
	}
}

func TestAStoresOwnAuthorityIsTrusted(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", "Mon, 05 Jan 2026 10:00:00 GMT")
		w.Header().Set("Content-Length", "1")
		w.Header().Set("ETag", `"1"`)
	}))
	defer server.Close()
	bundle, location := filepath.Join(t.TempDir(), "ca.pem"), "s3://bkt/key?region=here&endpoint="+server.URL
	must.Get(0, os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	useProfile(t, "[default]\nca_bundle = "+bundle+"\n", "[default]\n"+someKeys)
	if _, err := must.Get(OpenInput(location, 0)).List(t.Context()); err != nil {
		t.Errorf("an input: %v", err)
	}
	if _, err := must.Get(Open(location)).Stat(t.Context(), "a"); err == nil {
		t.Error("a server trusts an authority that it was not given")
	}
	t.Setenv("AWS_CA_BUNDLE", bundle)
	if _, err := must.Get(Open(location)).Stat(t.Context(), "a"); err != nil {
		t.Errorf("a server: %v", err)
	}
}
