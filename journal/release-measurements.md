# The release on networks A, H and W

## Question

Only many machines can show the step and the capacity with the full contract work. How does the release compare with d3b75baa on network A, in three alternating runs? What does the same commit do in the failures on H and W?
