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

func TestAProfileIsReadHoweverItIsLaidOut(t *testing.T) {
	for _, file := range []string{
		"[profile default]\naws_access_key_id = a\naws_secret_access_key = s\n",
		"[default]\n  cli_pager =\n  aws_access_key_id = a\n  aws_secret_access_key = s\t# until May\n",
	} {
		useProfile(t, "", file)
		if keys, err := must.Get(chooseSource("")).RetrieveWithCredContext(nil); err != nil || keys.SecretAccessKey != "s" {
			t.Errorf("%q gives the secret %q: %v", file, keys.SecretAccessKey, err)
		}
	}
	useProfile(t, "", "[other]\nthe rest of a token\n")
	t.Setenv("AWS_ACCESS_KEY_ID", "a")
	if _, err := OpenInput("s3://bkt/key?endpoint=http://127.0.0.1:1", 0); err != nil {
		t.Errorf("a file that is not needed gave %v", err)
	}
}
