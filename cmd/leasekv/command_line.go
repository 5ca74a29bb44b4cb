package main

import "strings"

// describeCommandLine returns the text for the audit log. It omits URLs, which can hold a password, and the values of --key.
func describeCommandLine(arguments []string) string {
	words := []string{"leasekv"}
	for index, argument := range arguments {
		switch scheme, _, isURL := strings.Cut(argument, "://"); {
		case index > 0 && arguments[index-1] == "--key":
			argument = "..."
		case strings.HasPrefix(argument, "--key="):
			argument = "--key=..."
		case isURL:
			argument = scheme + "://..."
		}
		words = append(words, argument)
	}
	return strings.Join(words, " ")
}
