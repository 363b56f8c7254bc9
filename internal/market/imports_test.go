package market_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const modulePath = "github.com/remint/remint"

// hasElement reports whether one of names is an element of importPath.
func hasElement(importPath string, names ...string) bool {
	return slices.ContainsFunc(strings.Split(importPath, "/"), func(element string) bool { return slices.Contains(names, element) })
}

// The rules cover indirect imports in the production build. Byzantine nodes forge marketplace transactions.
func TestImportRules(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, modulePath+"/client", modulePath+"/internal/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	forbiddenImports := map[string][]string{
		"client":   {"pebble", "prometheus", "sentry-go", "minio"},
		"protocol": {"market", "contract", "execution", "node"},
		"history":  {"market", "contract", "execution"},
	}
	for _, name := range []string{"contract", "execution", "replica", "collector", "consensus", "executor", "verifier", "worker", "admission", "routing"} {
		forbiddenImports[name] = []string{"market"}
	}
	for name, forbidden := range forbiddenImports {
		packageCount := 0
		for line := range strings.Lines(string(output)) {
			paths := strings.Fields(line)
			if !hasElement(paths[0], name) {
				continue
			}
			packageCount++
			if index := slices.IndexFunc(paths[1:], func(path string) bool { return hasElement(path, forbidden...) }); index >= 0 {
				t.Errorf("%s depends on %s", paths[0], paths[1+index])
			}
		}
		if packageCount == 0 {
			t.Errorf("no package is named %s", name)
		}
	}
}
