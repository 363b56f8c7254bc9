# Plots the timelines in bench/results/a. Run from the repository root: gnuplot bench/plot.gnuplot
# A timeline file is the output of `remint load merge`.
set terminal svg size 820,320 font "sans,12" background "white"
set grid
set key above
set xlabel "second in which the transaction was due"
set ylabel "wait (ms)"
set y2label "sealed tx/s"
set yrange [0:*]
set y2range [0:*]
set y2tics
set ytics nomirror

do for [name in "1-step 2-slow 3-outage"] {
    set output "docs/performance-".name[3:].".svg"
    timeline = "< awk '$7 == \"ms\" && $2 > 0' bench/results/a/".name.".txt"
    plot timeline using 1:3 axes x1y2 with lines linecolor "#bbbbbb" title "sealed tx/s", \
        "" using 1:6 with lines linewidth 2 linecolor "#1f77b4" title "p50", \
        "" using 1:8 with lines linewidth 2 linecolor "#d62728" title "p99"
}
