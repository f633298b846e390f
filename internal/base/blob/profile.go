package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
)

// renewBefore is how long before their end keys are renewed.
const renewBefore = 10 * time.Second

// A profile is what Amazon's library makes of the environment and of Amazon's files.
type profile struct {
	endpoint, region, caBundle string
	// keys is nil if only the host's role is left, which is never taken unasked.
	keys aws.CredentialsProvider
}

func profileName() string {
	env, _ := config.NewEnvConfig() // loadProfile reports a bad variable.
	return cmp.Or(env.SharedConfigProfile, config.DefaultSharedConfigProfile)
}

// loadProfile makes no request.
func loadProfile(files profileFiles, texts profileTexts) (profile, error) {
	ctx := context.Background()
	env, err := config.NewEnvConfig()
	if err != nil {
		return profile{}, err
	}
	tidied, remove, err := files.tidied(texts)
	if err != nil {
		return profile{}, err
	}
	defer remove()
	beside, err := besideKeys(ctx, profileName(), tidied.credentials, texts.credentials)
	if err != nil {
		return profile{}, err
	}
	options := []func(*config.LoadOptions) error{
		config.WithSharedConfigFiles([]string{tidied.config}),
		config.WithSharedCredentialsFiles([]string{tidied.credentials}),
		config.WithDefaultRegion("us-east-1"), // Roles are assumed there, as by Amazon's command.
		config.WithEC2IMDSClientEnableState(imds.ClientDisabled),
		config.WithDefaultsMode(aws.DefaultsModeStandard),
		config.WithCredentialsCacheOptions(func(o *aws.CredentialsCacheOptions) { o.ExpiryWindow = renewBefore }),
	}
	if files.config == "" { // A server's file comes before all in its environment.
		options = append(options, config.WithSharedConfigProfile(profileName()))
	}
	roles := new(roleEndpoint)
	all, err := config.LoadDefaultConfig(ctx, append(options, roles.loadOptions()...)...)
	if errors.As(err, new(config.AssumeRoleTokenProviderNotSetError)) {
		return profile{}, errors.New("its role needs an MFA code: put the role's keys in the environment, as `aws configure export-credentials --format env` does")
	} else if err != nil {
		return profile{}, err
	}
	var shared config.SharedConfig
	for _, source := range all.ConfigSources {
		if found, ok := source.(config.SharedConfig); ok {
			shared = found
		}
	}
	switch {
	case shared.Profile == "" && env.SharedConfigProfile != "": // The library lets AWS_DEFAULT_PROFILE name one that is not there.
		return profile{}, errors.New("there is no such profile")
	case beside.ServicesSectionName != "" && beside.ServicesSectionName != shared.ServicesSectionName:
		return profile{}, fmt.Errorf("move its setting services from %s to %s", files.credentials, files.config)
	}
	p := profile{region: cmp.Or(env.Region, shared.Region), caBundle: cmp.Or(env.CustomCABundle, shared.CustomCABundle), keys: keysOf(all, shared)}
	if !aws.ToBool(cmp.Or(env.IgnoreConfiguredEndpoints, beside.IgnoreConfiguredEndpoints, shared.IgnoreConfiguredEndpoints)) {
		inEnvironment, _, _ := env.GetServiceBaseEndpoint(ctx, "S3") // Neither can fail.
		inProfile, _, _ := shared.GetServiceBaseEndpoint(ctx, "S3")
		p.endpoint = cmp.Or(inEnvironment, env.BaseEndpoint, inProfile, beside.BaseEndpoint, shared.BaseEndpoint)
		roles.url = cmp.Or(env.BaseEndpoint, beside.BaseEndpoint, shared.BaseEndpoint)
	}
	return p, nil
}

// besideKeys returns the profile as the credentials file alone has it, if that may choose an endpoint.
// Amazon's command prefers such a choice to the config's, and the library drops it when it joins the two files.
func besideKeys(ctx context.Context, name, path, text string) (config.SharedConfig, error) {
	if text = strings.ToLower(text); !strings.Contains(text, "endpoint_url") && !strings.Contains(text, "services") {
		return config.SharedConfig{}, nil
	}
	alone, err := config.LoadSharedConfigProfile(ctx, name, func(o *config.LoadSharedConfigOptions) {
		o.ConfigFiles, o.CredentialsFiles = []string{}, []string{path}
	})
	if _, isAbsent := err.(config.SharedConfigProfileNotExistError); err != nil && !isAbsent { //nolint:errorlint // A role's missing source wraps one too.
		return alone, fmt.Errorf("move its settings, but for the keys, from the credentials file to the config: %w", err)
	}
	return alone, nil
}

func keysOf(all aws.Config, shared config.SharedConfig) aws.CredentialsProvider {
	switch is := func(kind aws.CredentialsProvider) bool { return aws.IsCredentialsProvider(all.Credentials, kind) }; {
	case is(new(ec2rolecreds.Provider)), is(new(endpointcreds.Provider)):
		return nil
	case is(new(processcreds.Provider)):
		return aws.NewCredentialsCache(processcreds.NewProvider(requoted(shared.CredentialProcess)), func(o *aws.CredentialsCacheOptions) { o.ExpiryWindow = renewBefore })
	}
	return all.Credentials
}
