// Package internal has no code. Its tests check the imports of the whole module.
package internal

import (
	"io/fs"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
)

const modulePrefix = "github.com/remint/remint/"

// layers lists the directories of each layer, lowest first. A package depends only on its own directory and on
// lower layers.
var layers = [][]string{
	{"api", "internal/wire", "internal/fileio", "internal/parallel", "internal/meter"},
	{"internal/crypto"},
	{"internal/protocol"},
	{"internal/runtime"},
	{"internal/ledger"},
	{"internal/market"},
	append(listRoleDirectories(), "client"),
	{"internal/assembly"},
	{"internal/tool"},
	{"internal/testing"},
	{"cmd", "bench", "examples", "test"},
}

// forbiddenDependencies lists what a directory must not depend on although the layers allow it.
var forbiddenDependencies = map[string][]string{
	// Only the assembly joins roles to an application.
	"internal/role": {modulePrefix + "internal/market"},
	// The reference model checks the marketplace, so they share no code.
	"internal/tool/history": {modulePrefix + "internal/market", modulePrefix + "internal/ledger"},
	// A storefront does not link the libraries of a node.
	"client": {"github.com/cockroachdb", "github.com/prometheus", "github.com/getsentry", "github.com/minio"},
}

func listRoleDirectories() (directories []string) {
	for role := range peer.RoleCount {
		directories = append(directories, "internal/role/"+role.String())
	}
	return directories
}

func isWithin(path, directory string) bool { return strings.HasPrefix(path+"/", directory+"/") }

// findLayer returns the index of the layer of the package at importPath, and its directory in that layer.
func findLayer(t *testing.T, importPath string) (layerIndex int, directory string) {
	for layerIndex, directories := range layers {
		for _, directory := range directories {
			if isWithin(importPath, modulePrefix+directory) {
				return layerIndex, directory
			}
		}
	}
	t.Fatalf("package %s is in no layer", importPath)
	return 0, ""
}

// listDependencies returns the direct and indirect imports of each package in the build with tags. The imports
// of tests are not among them.
func listDependencies(t *testing.T, tags string) map[string][]string {
	const format = `{{if .GoFiles}}{{.ImportPath}} {{join .Deps " "}}{{end}}`
	output, err := exec.CommandContext(t.Context(), "go", "list", "-tags", tags, "-f", format, "../...").Output()
	require.NoError(t, err)
	dependencies := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		dependencies[paths[0]] = paths[1:]
	}
	return dependencies
}

func TestImportRules(t *testing.T) {
	// The test cache depends on the files that the test process inspects, and not on those that go list reads.
	for _, directory := range slices.Concat(layers...) {
		err := filepath.Walk(filepath.Join("..", directory), func(_ string, _ fs.FileInfo, err error) error {
			return err
		})
		require.NoError(t, err)
	}
	for _, tags := range []string{"", "byzantine,fakecrypto,nextrelease"} {
		t.Run("tags="+tags, func(t *testing.T) {
			dependencies := listDependencies(t, tags)
			checkLayers(t, dependencies)
			for directory, forbidden := range forbiddenDependencies {
				checkForbidden(t, dependencies, directory, forbidden)
			}
		})
	}
}

func checkLayers(t *testing.T, dependencies map[string][]string) {
	for importPath, importedPaths := range dependencies {
		layerIndex, directory := findLayer(t, importPath)
		for _, imported := range importedPaths {
			if !strings.HasPrefix(imported, modulePrefix) {
				continue
			}
			importedIndex, importedDirectory := findLayer(t, imported)
			if importedIndex >= layerIndex && importedDirectory != directory {
				t.Errorf("%s depends on %s, but %s is not below %s", importPath, imported, importedDirectory, directory)
			}
		}
	}
}

func checkForbidden(t *testing.T, dependencies map[string][]string, directory string, forbidden []string) {
	packageCount := 0
	for importPath, importedPaths := range dependencies {
		if !isWithin(importPath, modulePrefix+directory) {
			continue
		}
		packageCount++
		for _, imported := range importedPaths {
			if slices.ContainsFunc(forbidden, func(prefix string) bool { return isWithin(imported, prefix) }) {
				t.Errorf("%s depends on %s, which is forbidden in %s", importPath, imported, directory)
			}
		}
	}
	require.NotZero(t, packageCount, "directory %s has no package", directory)
}
