package test

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

// markdownPage has the destinations of a file's links and images, and the anchors of its headings.
type markdownPage struct {
	destinations, anchors []string
}

var omittedFromAnchor = regexp.MustCompile(`[^\pL\pN _-]`)

// addAnchor derives the anchor of heading as GitHub does, which numbers repeated ones.
func (page *markdownPage) addAnchor(heading string) {
	base := strings.ReplaceAll(omittedFromAnchor.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
	anchor := base
	for repeatCount := 1; slices.Contains(page.anchors, anchor); repeatCount++ {
		anchor = fmt.Sprintf("%s-%d", base, repeatCount)
	}
	page.anchors = append(page.anchors, anchor)
}

func parseMarkdown(source []byte) (page markdownPage) {
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	_ = ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Heading:
			page.addAnchor(string(node.Lines().Value(source)))
		case *ast.Link:
			page.destinations = append(page.destinations, string(node.Destination))
		case *ast.Image:
			page.destinations = append(page.destinations, string(node.Destination))
		}
		return ast.WalkContinue, nil
	})
	return page
}

// readPages returns every file and directory in or below roots. Only Markdown files have links and anchors.
func readPages(t *testing.T, files fs.FS, roots []string) map[string]markdownPage {
	pageByPath := map[string]markdownPage{}
	for _, root := range roots {
		checkNoError(t, fs.WalkDir(files, root, func(name string, _ fs.DirEntry, err error) error {
			var source []byte
			if err == nil && path.Ext(name) == ".md" {
				source, err = fs.ReadFile(files, name)
			}
			pageByPath[name] = parseMarkdown(source)
			return err
		}))
	}
	return pageByPath
}

// findDeadLinks returns "PATH: DESTINATION" for each relative link whose file or anchor is not in pageByPath.
func findDeadLinks(pageByPath map[string]markdownPage) (deadLinks []string) {
	for name, page := range pageByPath {
		for _, destination := range page.destinations {
			if link, err := url.Parse(destination); err != nil || !link.IsAbs() && !hasTarget(pageByPath, name, link) {
				deadLinks = append(deadLinks, name+": "+destination)
			}
		}
	}
	slices.Sort(deadLinks)
	return deadLinks
}

func hasTarget(pageByPath map[string]markdownPage, sourcePath string, link *url.URL) bool {
	targetPath := sourcePath
	if link.Path != "" {
		targetPath = path.Join(path.Dir(sourcePath), link.Path)
	}
	target, exists := pageByPath[targetPath]
	return exists && (link.Fragment == "" || slices.Contains(target.anchors, link.Fragment))
}

// A link must work in the repository and in a release archive, whose build removes the links to the journal.
func TestDocumentationHasNoDeadLinks(t *testing.T) {
	contents, err := os.ReadFile("../tools/release/contents")
	checkNoError(t, err)
	pageByPath := readPages(t, os.DirFS(".."), append(strings.Fields(string(contents)), "journal"))
	for _, name := range []string{"README.md", "CHANGELOG.md", "bench/README.md", "docs"} {
		if _, exists := pageByPath[name]; !exists {
			t.Errorf("tools/release/contents lacks %s", name)
		}
	}
	for _, link := range findDeadLinks(pageByPath) {
		t.Errorf("%s has no target; expected a file within tools/release/contents or the journal, and one of its headings", link)
	}
}

func TestDeadLinksAreFound(t *testing.T) {
	files := fstest.MapFS{
		"docs/a.md": {Data: []byte("# Top\n\n[1](#top) [2](b.md#a-desks-max_rate) [3](b.md#a-desks-max_rate-1) [4](./)\n" +
			"[5](https://example.org/x) `[6](code.md)` [7](#bottom) ![8](c.png) [9](../unshipped.md)\n\n" +
			"| Table |\n|---|\n| [10](b.md#top) |\n")},
		"docs/b.md":    {Data: []byte("# A desk's `max_rate`\n\n## A desk's max_rate\n\n```sh\n# top\n```\n")},
		"unshipped.md": {},
	}
	expected := []string{"docs/a.md: #bottom", "docs/a.md: ../unshipped.md", "docs/a.md: b.md#top", "docs/a.md: c.png"}
	if actual := findDeadLinks(readPages(t, files, []string{"docs"})); !slices.Equal(actual, expected) {
		t.Errorf("the dead links are %q; expected %q", actual, expected)
	}
}
