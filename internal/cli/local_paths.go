package cli

import (
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"capline/internal/base/blob"
)

var (
	// localPlaceholder matches the words by which the help says that a flag or an argument takes a path on this machine.
	// PATH is not among the arguments', since an input may be in a bucket.
	localPlaceholder = regexp.MustCompile(`(?i)^\[?(files?|file\.wasm|folder|dir|backup)\b`)
	// urlStart takes one slash, since libraries for paths drop the second. A single letter is a drive.
	urlStart = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]+:/`)
)

// checkLocalPaths refuses a URL in the place of a path, where it would name a local folder such as "s3:".
func checkLocalPaths(cmd *cobra.Command, args []string) (err error) {
	check := func(name string, values ...string) {
		for _, value := range values {
			if scheme := strings.TrimSuffix(urlStart.FindString(value), "/"); scheme != "" {
				err = usageErrorf("%s takes a path on this machine, and was given a URL (%s//...): name a local or mounted one, or write ./ before a name that does begin so", name, scheme)
			}
		}
	}
	if !cmd.Flags().Changed("home") {
		check("CAPLINE_HOME", os.Getenv("CAPLINE_HOME"))
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if several, ok := flag.Value.(pflag.SliceValue); ok {
			values = several.GetSlice()
		}
		if strings.Contains(flag.Usage, "s3://BUCKET/KEY") && blob.IsInput(values[0]) {
			return
		}
		if placeholder, _ := pflag.UnquoteUsage(flag); localPlaceholder.MatchString(placeholder) {
			check("--"+flag.Name, values...)
		} else if placeholder == "URL" && urlStart.MatchString(values[0]) && !strings.Contains(values[0], "://") {
			err = usageErrorf("the URL in --%s needs two slashes after its colon", flag.Name)
		}
	})
	for i, placeholder := range strings.Fields(cmd.Use)[1:] {
		if i < len(args) && localPlaceholder.MatchString(placeholder) && !strings.Contains(cmd.Use, "|") {
			check(placeholder, args[i])
		}
	}
	return err
}
