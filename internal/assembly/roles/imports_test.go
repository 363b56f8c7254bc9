package roles

import (
	"errors"
	"go/build"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/remint/remint/internal/protocol/peer"
)

const internalPrefix = "github.com/remint/remint/internal/"

// readImports returns the internal packages that each one imports outside its tests, by their paths
// below internal/.
func readImports(t *testing.T) map[string][]string {
	imports, buildContext := map[string][]string{}, build.Default
	buildContext.BuildTags = []string{"byzantine"}
	err := filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		parsed, err := buildContext.ImportDir(path, 0)
		if _, isEmpty := errors.AsType[*build.NoGoError](err); isEmpty {
			return nil
		}
		name := strings.TrimPrefix(filepath.ToSlash(path), "../../")
		for _, importPath := range parsed.Imports {
			if imported, isInternal := strings.CutPrefix(importPath, internalPrefix); isInternal {
				imports[name] = append(imports[name], imported)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return imports
}

// findRole returns the role whose directory contains the package with name.
func findRole(name string) (role peer.Role, found bool) {
	directory, _, _ := strings.Cut(strings.TrimPrefix(name, "role/"), "/")
	role, err := peer.ParseRole(directory)
	return role, err == nil
}

func TestNoRoleDependsOnAnother(t *testing.T) {
	imports, checkedRoles := readImports(t), map[peer.Role]bool{}
	for _, name := range slices.Sorted(maps.Keys(imports)) {
		role, found := findRole(name)
		if !found {
			continue
		}
		checkedRoles[role] = true
		for dependencies, index := []string{name}, 0; index < len(dependencies); index++ {
			for _, imported := range imports[dependencies[index]] {
				if otherRole, found := findRole(imported); found && otherRole != role {
					t.Errorf("%s depends on %s, which %s imports", name, imported, dependencies[index])
				} else if !slices.Contains(dependencies, imported) {
					dependencies = append(dependencies, imported)
				}
			}
		}
	}
	if len(checkedRoles) != int(peer.RoleCount) {
		t.Errorf("found the packages of %v, expected %d roles", checkedRoles, peer.RoleCount)
	}
}
