# Sampling the checks
