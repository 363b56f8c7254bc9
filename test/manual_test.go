//go:build linux

package test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// buildDirectory is not part of the repository. promise_check.sh extracts earlier releases into it.
const buildDirectory = "../bin"

// excerptMarker follows the language of a code block, and precedes the repository path of the file that the block quotes.
const excerptMarker = " from="

var (
	codeBlockPattern       = regexp.MustCompile("(?ms)^```([^\n]*)\n(.*?)^```$")
	indentationPattern     = regexp.MustCompile(`(?m)^[ \t]+`)
	markdownLinkPattern    = regexp.MustCompile(`\]\(([^)\s:]+)\)`)
	markdownHeadingPattern = regexp.MustCompile(`(?m)^#+ (.*)$`)
	nonAnchorPattern       = regexp.MustCompile(`[^\w -]`)
	testReferencePattern   = regexp.MustCompile("[`.](Test[A-Z]\\w*)`")
	testDeclarationPattern = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
)

func listRepositoryFiles(t *testing.T, suffix string) (paths []string) {
	err := filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git" || path == buildDirectory):
			return fs.SkipDir
		case strings.HasSuffix(path, suffix):
			paths = append(paths, path)
		}
		return nil
	})
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d files with suffix=%q, error: %v", len(paths), suffix, err)
	}
	return paths
}

// findCaptures returns the first group of each match of pattern in the file at path.
func findCaptures(t *testing.T, pattern *regexp.Regexp, path string) (captures []string) {
	for _, match := range pattern.FindAllSubmatch(readFile(t, path), -1) {
		captures = append(captures, string(match[1]))
	}
	return captures
}

func hasAnchor(t *testing.T, markdownPath, anchor string) bool {
	return slices.ContainsFunc(findCaptures(t, markdownHeadingPattern, markdownPath), func(heading string) bool {
		words := nonAnchorPattern.ReplaceAllString(strings.ToLower(heading), "")
		return strings.ReplaceAll(words, " ", "-") == anchor
	})
}

func TestMarkdownLinksResolve(t *testing.T) {
	for _, path := range listRepositoryFiles(t, ".md") {
		for _, link := range findCaptures(t, markdownLinkPattern, path) {
			relativePath, anchor, _ := strings.Cut(link, "#")
			targetPath := path
			if relativePath != "" {
				targetPath = filepath.Join(filepath.Dir(path), relativePath)
			}
			_, err := os.Stat(targetPath)
			switch {
			case err != nil:
				t.Errorf("%s links to %s: %v", path, link, err)
			case anchor != "" && !hasAnchor(t, targetPath, anchor):
				t.Errorf("%s links to %s, which matches no heading", path, link)
			}
		}
	}
}

func TestMarkdownExcerptsMatchTheirFiles(t *testing.T) {
	excerptCount := 0
	for _, path := range listRepositoryFiles(t, ".md") {
		for _, match := range codeBlockPattern.FindAllStringSubmatch(string(readFile(t, path)), -1) {
			_, sourcePath, isExcerpt := strings.Cut(match[1], excerptMarker)
			if !isExcerpt {
				continue
			}
			excerptCount++
			source := indentationPattern.ReplaceAllString(string(readFile(t, filepath.Join("..", sourcePath))), "")
			if !strings.Contains(source, "\n"+indentationPattern.ReplaceAllString(match[2], "")) {
				t.Errorf("%s quotes lines that %s does not have:\n%s", path, sourcePath, match[2])
			}
		}
	}
	if excerptCount == 0 {
		t.Errorf("no code block has excerptMarker=%q", excerptMarker)
	}
}

// The journal is exempt, because it describes earlier commits.
func TestMarkdownNamesExistingTests(t *testing.T) {
	var declaredNames []string
	for _, path := range listRepositoryFiles(t, "_test.go") {
		declaredNames = append(declaredNames, findCaptures(t, testDeclarationPattern, path)...)
	}
	for _, path := range listRepositoryFiles(t, ".md") {
		if strings.HasPrefix(path, "../journal/") {
			continue
		}
		for _, name := range findCaptures(t, testReferencePattern, path) {
			if !slices.Contains(declaredNames, name) {
				t.Errorf("%s names %s, which no test file declares", path, name)
			}
		}
	}
}
