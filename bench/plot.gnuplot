# Draws the plots of docs/performance.md. Run from the repository root: gnuplot bench/plot.gnuplot
# A timeline file is the output of `remint load merge`.
set terminal svg size 820,320 font "sans,12" background "white"
set grid
set key above
set yrange [0:*]

do for [name in "step power-loss power-loss-small byzantine"] {
    set output "docs/performance-".name.".svg"
    set xlabel "second in which the transaction was due"
    set ylabel "wait (ms)"
    set y2label "sealed tx/s"
    set y2range [0:*]
    set y2tics
    set ytics nomirror
    timeline = "< awk '$7 == \"ms\" && $2 > 0' bench/results/".name.".txt"
    plot timeline using 1:3 axes x1y2 with lines linecolor "#bbbbbb" title "sealed tx/s", \
        "" using 1:6 with lines linewidth 2 linecolor "#1f77b4" title "p50", \
        "" using 1:8 with lines linewidth 2 linecolor "#d62728" title "p99"
}

set output "docs/performance-scaling.svg"
unset y2label
unset y2tics
unset key
set multiplot layout 1,2
set ylabel "sealed tx/s"
set xrange [0:*]
do for [name in "workers verifiers"] {
    set xlabel name.", one core each"
    plot "bench/results/".name.".txt" using 1:2 with linespoints linewidth 2 pointtype 7 linecolor "#1f77b4"
}
unset multiplot
