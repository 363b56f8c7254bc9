# Elected leaders
