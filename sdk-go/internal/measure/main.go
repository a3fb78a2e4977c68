// Usage: go run ./internal/measure HOST:PORT. Times enqueues, and the dispatch of their backlog.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"fenceq"
)

var cases = []struct{ payloadBytes, taskCount, concurrency int }{
	{256, 100_000, 256}, {256, 10_000, 16}, {256, 1_000, 1}, {16 << 10, 8_000, 64}, {1 << 20, 200, 8},
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// startPhase returns a function that prints the phase's rate.
func startPhase(name string, taskCount int) func() {
	startTime, startCPUTime := time.Now(), getCPUTime()
	return func() {
		cpuMicros := (getCPUTime() - startCPUTime).Microseconds() / int64(taskCount)
		fmt.Printf("  %s: %.0f/s, %d us of CPU\n", name, float64(taskCount)/time.Since(startTime).Seconds(), cpuMicros)
	}
}

func main() {
	client, err := fenceq.NewClient(fenceq.ClientOptions{Addresses: os.Args[1:]})
	check(err)
	defer client.Close()
	for _, c := range cases {
		fmt.Printf("%d B x %d\n", c.payloadBytes, c.concurrency)
		ctx, stop := context.WithCancel(context.Background())
		queue, payload := fmt.Sprint("measure-", time.Now().UnixNano()), make([]byte, c.payloadBytes)
		_, err := rand.Read(payload)
		check(err)
		check(client.CreateQueue(ctx, queue, queue, nil))

		finishPhase := startPhase("enqueue", c.taskCount)
		var producers sync.WaitGroup
		for firstIndex := range c.concurrency {
			producers.Add(1)
			go func() {
				defer producers.Done()
				for index := firstIndex; index < c.taskCount; index += c.concurrency {
					key := fmt.Sprint("task-", index)
					_, err := client.EnqueueTask(ctx, queue, fenceq.TaskRequest{TaskKey: key, OrderingKey: key, Payload: payload})
					check(err)
				}
			}()
		}
		producers.Wait()
		finishPhase()

		finishPhase = startPhase("dispatch", c.taskCount)
		var handledCount atomic.Int64
		options := fenceq.WorkerOptions{Queues: []string{queue}, Concurrency: c.concurrency}
		check(client.RunWorker(ctx, options, func(context.Context, *fenceq.Task) error {
			if handledCount.Add(1) == int64(c.taskCount) {
				finishPhase()
				stop()
			}
			return nil
		}))
		stop()
	}
}
