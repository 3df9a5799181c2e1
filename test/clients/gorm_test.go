package clients

import (
	"errors"
	"testing"
	"time"

	gormmysql "gorm.io/driver/mysql"
	"gorm.io/gorm"
	"gorm.io/gorm/clause"
	"gorm.io/gorm/logger"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

type Customer struct {
	gorm.Model
	Name     string `gorm:"size:100;index"`
	IsActive bool   `gorm:"default:true"`
	Invoices []Invoice
}

type Invoice struct {
	ID         uint
	CustomerID uint
	Amount     float64
	DueAt      *time.Time
}

// customerWithEmail is a later version of Customer.
type customerWithEmail struct {
	Customer
	Email string `gorm:"size:200"`
}

func (customerWithEmail) TableName() string { return "customers" }

func TestGORM(t *testing.T) {
	f := startShop(t, cluster.Options{})
	db, err := gorm.Open(gormmysql.Open(f.FormatDSN(0, "shop")+"?charset=utf8mb4&parseTime=true"),
		&gorm.Config{TranslateError: true, Logger: logger.Discard})
	requireNoError(t, err)
	for range 2 { // The second migration must find nothing to change.
		requireNoError(t, db.AutoMigrate(&Customer{}, &Invoice{}))
	}

	customers := []Customer{{Name: "Ada", Invoices: []Invoice{{Amount: 1.5}, {Amount: 2}}}, {Name: "Grace"}}
	requireNoError(t, db.Create(&customers).Error)
	var ada Customer
	requireNoError(t, db.Preload("Invoices").First(&ada, customers[0].ID).Error)
	requireEqual(t, ada.Name, "Ada")
	requireEqual(t, len(ada.Invoices), 2)
	requireEqual(t, ada.CreatedAt.Equal(customers[0].CreatedAt), true)
	requireEqual(t, db.Create(&Customer{Model: gorm.Model{ID: ada.ID}}).Error, gorm.ErrDuplicatedKey)

	errAbort := errors.New("abort")
	requireNoError(t, db.Transaction(func(transaction *gorm.DB) error {
		requireNoError(t, transaction.Clauses(clause.Locking{Strength: "UPDATE"}).First(&ada, ada.ID).Error)
		ada.Name = "Ada L."
		requireNoError(t, transaction.Save(&ada).Error)
		requireEqual(t, transaction.Transaction(func(nested *gorm.DB) error {
			requireNoError(t, nested.Where("customer_id = ?", ada.ID).Delete(&Invoice{}).Error)
			return errAbort
		}), errAbort)
		return transaction.Model(&Invoice{}).Where("customer_id = ?", ada.ID).Update("amount", gorm.Expr("amount * ?", 2)).Error
	}))
	requireNoError(t, db.Clauses(clause.OnConflict{UpdateAll: true}).Create(&Invoice{ID: ada.Invoices[0].ID, CustomerID: ada.ID, Amount: 10}).Error)
	requireNoError(t, db.Delete(&customers[1]).Error)
	var customerCount int64
	requireNoError(t, db.Model(&Customer{}).Count(&customerCount).Error)
	requireEqual(t, customerCount, 1)

	requireNoError(t, db.AutoMigrate(&customerWithEmail{}))
	requireEqual(t, queryText(t, f.db, `SELECT name, is_active, email, deleted_at IS NULL, (SELECT SUM(amount) FROM invoices WHERE customer_id = customers.id)
		FROM customers ORDER BY id`), "Ada L.|1|NULL|1|14\nGrace|1|NULL|0|NULL")
}
