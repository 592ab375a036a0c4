module github.com/pelham-grid/gonogo/client

go 1.25.0
