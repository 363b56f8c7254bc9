// Package gatewayurl parses the URL of a gateway, and keeps its secrets out of errors and reports.
package gatewayurl

import (
	"errors"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

// The errors omit the URL, because no part of a malformed one is known to be public.
var (
	errMalformed = errors.New("the URL is malformed, expected one such as http://127.0.0.1:9000, with special characters percent-encoded")
	errPort      = errors.New("the URL's port is out of range, expected 1 to 65535")
)

var listSeparator = regexp.MustCompile(`(?i),\s*(https?://)`)

// SplitList returns the URLs in text, which commas separate. Any other comma is part of a URL.
func SplitList(text string) []string {
	return strings.Split(listSeparator.ReplaceAllString(text, "\x00$1"), "\x00")
}

// URL is the address of a gateway. Its user information and its query count as secrets.
type URL struct {
	// Name is for errors and reports. It is the parsed text, or Base if that text has secrets.
	Name string
	// Base has the scheme, the host and the path prefix, without a final slash.
	Base  string
	user  *url.Userinfo
	query string
}

// Parse accepts http(s)://[USER[:PASSWORD]@]HOST[:PORT][/PATH][?QUERY][#FRAGMENT], and ignores the fragment.
func Parse(text string) (URL, error) {
	parsed, err := url.Parse(strings.TrimSpace(text))
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" || strings.Contains(parsed.Host, ",") {
		return URL{}, errMalformed
	}
	// An unescaped /, ? or # in a password would turn the user into the host, and the password into public parts.
	parameterName, _, _ := strings.Cut(parsed.RawQuery, "=")
	if parsed.User == nil && strings.Contains(strings.ReplaceAll(parsed.EscapedPath(), "/@", "/")+parameterName+parsed.EscapedFragment(), "@") {
		return URL{}, errMalformed
	}
	if port, err := strconv.ParseUint(parsed.Port(), 10, 16); parsed.Port() != "" && (err != nil || port == 0) {
		return URL{}, errPort
	}
	base := (&url.URL{Scheme: parsed.Scheme, Host: strings.TrimSuffix(parsed.Host, ":"), Path: "/"}).JoinPath(parsed.EscapedPath())
	u := URL{Name: text, Base: strings.TrimSuffix(base.String(), "/"), user: parsed.User, query: strings.ReplaceAll(parsed.RawQuery, " ", "%20")}
	if strings.ContainsAny(text, "@?#") {
		u.Name = u.Base
	}
	return u, nil
}

// AddSecrets returns request, whose URL is below Base, with the query and with basic authentication. It does not modify
// request, whose URL appears in the errors of an http.Client.
func (u URL) AddSecrets(request *http.Request) *http.Request {
	if u.user == nil && u.query == "" {
		return request
	}
	request = request.Clone(request.Context())
	request.URL.RawQuery = strings.Trim(request.URL.RawQuery+"&"+u.query, "&")
	if u.user != nil {
		password, _ := u.user.Password()
		request.SetBasicAuth(u.user.Username(), password)
	}
	return request
}
