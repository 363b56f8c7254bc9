# Plots bench/results/scaling.txt. Run from the repository root: gnuplot bench/plot.gnuplot
set terminal svg size 760,420 font "sans,13" background "white"
set output "docs/scaling.svg"
data = "bench/results/scaling.txt"
get_min(a, b, c) = a < b && a < c ? a : b < c ? b : c
get_max(a, b, c) = -get_min(-a, -b, -c)
get_median(a, b, c) = a + b + c - get_min(a, b, c) - get_max(a, b, c)
runs = "1:(get_median($2, $3, $4)):(get_min($2, $3, $4)):(get_max($2, $3, $4))"
stats data index 2 using (get_median($2, $3, $4)) name "alone" nooutput
stats data index 3 using (get_median($2, $3, $4)) name "cometbft" nooutput

set logscale xy
set grid
set key at 5.15, 7500 left top Left reverse
set xlabel "cores of verifiers and workers"
set ylabel "sealed tx/s in saturation"
set xrange [5:29]
set yrange [200:16000]
set xtics (6, 12, 24)
set ytics (250, 500, 1000, 2000, 4000, 8000, 16000)
plot alone_median dashtype 2 linewidth 2 linecolor "#555555" title "one machine of 6 cores, alone", \
    cometbft_median dashtype 3 linewidth 2 linecolor "#d62728" title "CometBFT on four such machines", \
    data index 0 using @runs with yerrorlines pointtype 7 linewidth 2 linecolor "#1f77b4" title "Remint, commit 39339403", \
    data index 1 using @runs with yerrorlines pointtype 6 linecolor "#999999" title "Remint, commit d3b75baa"
