package api

import (
	"errors"
	"fmt"
	"strings"

	"kiteline.dev/kiteline/internal/sys/fetch"
)

// ControlURLs returns a user's URLs as [NewClient] takes them, or says what is wrong with them.
func ControlURLs(given []string) ([]string, error) {
	if len(given) == 0 {
		return nil, errors.New("a client needs the URL of a control node")
	}
	urls := make([]string, len(given))
	for i, text := range given {
		if _, ok := fetch.ParseURL(text, "http"); !ok {
			return nil, fmt.Errorf("%q is not a control node's URL, such as http://127.0.0.1:7001", text)
		}
		urls[i] = strings.TrimSuffix(text, "/")
	}
	return urls, nil
}
