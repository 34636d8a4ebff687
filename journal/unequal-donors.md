# Unequal donors
