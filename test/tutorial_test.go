//go:build linux

package test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
)

var runsTypeScript = flag.Bool("typescript", false, "also run the TypeScript section of the tutorial and the storefront guide, which need npm and its registry")

const (
	// outputSeparator precedes the output of each shell block.
	outputSeparator = "--- next block ---\n"
	// outputWildcard matches any text within a line of an expected output.
	outputWildcard = "…"
)

// sdkDirectoryMutex serializes the tests that use the SDK's directory, because each tutorial runs npm ci there.
var sdkDirectoryMutex sync.Mutex

// convertTutorial returns one shell script with the sh blocks of markdown, and the expected output of each, which is the
// text block after it, or empty if only its exit code counts. The script runs the files of the excerpts, which
// TestMarkdownExcerptsMatchTheirFiles compares.
func convertTutorial(t *testing.T, markdown string) (script string, expectedOutputs []string) {
	script = "set -eu\ntrap 'kill $(jobs -p) 2>/dev/null && wait || true' EXIT\n"
	for section := range strings.SplitSeq(markdown, "\n## ") {
		if strings.HasPrefix(section, "TypeScript") && !*runsTypeScript {
			continue
		}
		for _, match := range codeBlockPattern.FindAllStringSubmatch(section, -1) {
			language, content := match[1], match[2]
			switch {
			case strings.Contains(language, excerptMarker):
			case language == "sh":
				script += fmt.Sprintf("printf %%s '%s'\n%s", outputSeparator, content)
				expectedOutputs = append(expectedOutputs, "")
			case language == "text":
				expectedOutputs[len(expectedOutputs)-1] = content
			default:
				t.Fatalf("the tutorial has a %q block, expected sh, text or an excerpt", language)
			}
		}
	}
	return script, expectedOutputs
}

func readManualPage(t *testing.T, name string) string { return string(readFile(t, "../docs/"+name)) }

func TestTutorial(t *testing.T) { runTutorial(t, readManualPage(t, "tutorial.md")) }

func TestTutorialForStorefronts(t *testing.T) {
	if !*runsTypeScript {
		t.Skip("needs -typescript")
	}
	runTutorial(t, readManualPage(t, "storefront.md"))
}

// The examples of the reference pages continue the command line section of the tutorial.
func TestTutorialWithReferenceExamples(t *testing.T) {
	markdown, _, hasGoSection := strings.Cut(readManualPage(t, "tutorial.md"), "\n## Go\n")
	if !hasGoSection {
		t.Fatal(`the tutorial has no section "Go"`)
	}
	for _, name := range []string{"marketplace.md", "orders.md", "terms.md", "commands.md", "api.md"} {
		markdown += "\n" + readManualPage(t, name)
	}
	runTutorial(t, markdown)
}

// runTutorial executes the blocks of markdown, and compares their outputs.
func runTutorial(t *testing.T, markdown string) {
	directory, basePort := reserveResources(t, small.slotCount)
	sdkDirectoryMutex.Lock()
	defer sdkDirectoryMutex.Unlock()
	script, expectedOutputs := convertTutorial(t, markdown)
	script = strings.Replace(script, "remint devnet", fmt.Sprintf("remint devnet --base-port %d", basePort), 1)

	var output bytes.Buffer
	command := exec.Command("bash", "-c", script)
	command.Dir, command.Env, command.Stdout = "..", append(os.Environ(), "TMPDIR="+directory), &output
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	logPath := filepath.Join(directory, "stderr.log")
	if code := startProcess(t, command, logPath).waitForExit(t); code != 0 {
		t.Fatalf("the tutorial has exit code %d, expected 0; output:\n%s\nstandard error:\n%s", code, &output, readFile(t, logPath))
	}
	outputs := strings.Split(output.String(), outputSeparator)[1:]
	if len(outputs) == 0 || len(outputs) != len(expectedOutputs) {
		t.Fatalf("%d blocks ran, expected %d", len(outputs), len(expectedOutputs))
	}
	for index, expected := range expectedOutputs {
		pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(expected), outputWildcard, ".*") + "$"
		if expected != "" && !regexp.MustCompile(pattern).MatchString(outputs[index]) {
			t.Errorf("sh block %d printed:\n%sexpected:\n%s", index, outputs[index], expected)
		}
	}
}
