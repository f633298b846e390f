package blob

import (
	"os"
	"path/filepath"
	"testing"

	"capline/internal/base/must"
)

func useProfile(t *testing.T, config, keys string) {
	for variable, content := range map[string]string{"AWS_CONFIG_FILE": config, "AWS_SHARED_CREDENTIALS_FILE": keys} {
		path := filepath.Join(t.TempDir(), "file")
		must.Get(0, os.WriteFile(path, []byte(content), 0o600))
		t.Setenv(variable, path)
	}
	for _, variable := range []string{"AWS_ACCESS_KEY_ID", "AWS_PROFILE", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"} {
		t.Setenv(variable, "")
	}
}

func TestAKeyInAFileIsReadWhole(t *testing.T) {
	const secret = "made#up;secret"
	const file = "\ufeff[default]\r\naws_access_key_id = a\r\naws_secret_access_key = " + secret + "\r\n"
	for _, sourceFor := range []func(string) (*source, error){usersSource, chooseSource} {
		useProfile(t, "[default]\nrole_arn = r\nsource_profile = default\n", file)
		if keys, err := must.Get(sourceFor("")).RetrieveWithCredContext(nil); err != nil || keys.SecretAccessKey != secret {
			t.Errorf("the secret is %q: %v", keys.SecretAccessKey, err)
		}
	}
}

// Opening an input makes no request.
func TestAProfilesEndpointForS3IsUsed(t *testing.T) {
	useProfile(t, "[default]\nretry_mode = legacy\nrole_arn = r\nsource_profile = elsewhere\nservices = own\nendpoint_url = http://127.0.0.1:1\n[services own]\ns3 =\n  endpoint_url = http://127.0.0.1:2\n", "")
	if host := must.Get(OpenInput("s3://bkt/key", 0)).core.EndpointURL().Host; host != "127.0.0.1:2" {
		t.Errorf("requests would go to %s", host)
	}
}
