// Command plots draws the figures of docs/model.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"path/filepath"

	"gonum.org/v1/plot/vg"
)

func main() {
	outputDirectory := flag.String("output-dir", "../../docs/plots", "directory that receives the plots")
	format := flag.String("format", "svg", "image format: svg, png or pdf")
	flag.Parse()
	for name, drawChart := range map[string]func() *chart{
		"threshold": drawThreshold,
		"domains":   drawDomains,
		"channels":  drawChannels,
		"tree":      drawTree,
	} {
		path := filepath.Join(*outputDirectory, name+"."+*format)
		if err := drawChart().Save(7*vg.Inch, 4.2*vg.Inch, path); err != nil {
			log.Fatal(err)
		}
		fmt.Println(path)
	}
}

// must returns value, or ends the program if err is not nil.
func must[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
